"""A Python handler as a program for child processes."""

import asyncio

import msgspec
import numpy as np

from tallyhouse.wire.worker import Offer
from tallyhouse.worker.calls import Handler, call_plain
from tallyhouse.worker.forker import flush_output
from tallyhouse.worker.results import Result
from tallyhouse.worker.task import Task

_tasks = msgspec.msgpack.Decoder(tuple[bytes, Offer, float])
_results = msgspec.msgpack.Decoder(Result)


class Isolated:
    def __init__(self, handler: Handler) -> None:
        self._handler = handler

    def main(self, reads: int, writes: int) -> None:
        np.random.seed()  # `random` does this at a fork by itself; without it all children draw alike
        runner = asyncio.Runner()
        with open(reads, "rb") as requests, open(writes, "wb") as replies:
            while size := int.from_bytes(requests.read(4), "little"):
                task = Task(*_tasks.decode(requests.read(size)))
                result = call_plain(self._handler, runner.run, task)
                flush_output()
                replies.write(_message(result))
                replies.flush()

    def request(self, task: Task) -> bytes:
        return _message((task.ticket, task.offer, task.starts))

    def reply(self, output: bytearray) -> Result | None:
        end = 4 + int.from_bytes(output[:4], "little")
        if len(output) < end:
            return None
        result: Result = _results.decode(output[4:end])
        del output[:end]
        return result


def _message(content: object) -> bytes:
    body = msgspec.msgpack.encode(content)
    return len(body).to_bytes(4, "little") + body
