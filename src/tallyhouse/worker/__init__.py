"""The worker library. `core` and `dialer` are the pure protocol; the rest gives it sockets and handlers."""

from tallyhouse.worker.task import Abstain, Outcome, Retry, Task
from tallyhouse.worker.worker import Worker

__all__ = ["Abstain", "Outcome", "Retry", "Task", "Worker"]
