"""The client for asyncio: the same as `tallyhouse.connect`, with await."""

from tallyhouse.client.job import Job
from tallyhouse.client.rounds import Round, Seal
from tallyhouse.client.session import Client, connect

__all__ = ["Client", "Job", "Round", "Seal", "connect"]
