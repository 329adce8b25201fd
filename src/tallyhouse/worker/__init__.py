"""The worker library."""

from tallyhouse.worker.task import Abstain, Outcome, Task

__all__ = ["Abstain", "Outcome", "Task"]
