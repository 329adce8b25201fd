"""`enqueue`: hands a job its inputs a batch at a time, and waits for no seal."""

import asyncio
from collections import deque
from collections.abc import Callable, Generator, Iterable
from time import monotonic

from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.client.items import Item, OnConflict
from tallyhouse.client.window import Pair, item_of
from tallyhouse.errors import Conflict, Overloaded, Unavailable
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.model.notes import meta_bytes
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    BATCH_INPUTS,
    DescribeJob,
    FindVersions,
    Submit,
    SubmitMany,
    Versions,
    as_resent,
    new_requests,
)

WORKERS_WAIT_S = 3.0
RECHECK_S = 0.1


class Enqueuer:
    """The caller's thread makes the batches, and the client's loop sends them."""

    def __init__(
        self, model: Submit, caller: Caller, in_time: Callable[[], Ask], on_conflict: OnConflict | None
    ) -> None:
        """`model` has what the submits share."""
        self.count = 0  # of the inputs that have a round
        self._model, self._caller, self._in_time, self._on_conflict = model, caller, in_time, on_conflict
        self._has_begun = False

    def batches(self, pairs: Iterable[Pair], unsent: deque[Pair]) -> Generator[list[Item], None, None]:
        """Send each before taking the next. `unsent` gets those taken that may have no round."""
        held, size, beside = list[Item](), 0, meta_bytes(self._model.meta)
        try:
            for item in map(item_of, pairs):
                held.append(item)
                size += (more := len(item.input) + len(item.key.encode()) + beside)
                if len(held) > BATCH_INPUTS or (len(held) > 1 and size > BATCH_BYTES):
                    yield held[:-1]
                    self._conclude(held[:-1])
                    held, size = [item], more
            if held:
                yield held
                self._conclude(held)
        finally:
            left = (item for item in held if not (item.is_answered or item.is_done))
            unsent += ((item.given_key, values.decode(item.input)) for item in left)

    async def send(self, batch: list[Item]) -> None:
        if not self._has_begun:
            await self._choose_version([item.key for item in batch])
            self._has_begun = True
        submits = [
            replace(
                self._model,
                key=item.key,
                input=item.input,
                input_hash=item.input_hash,
                raw_hash=item.raw_hash,
                request=request,
            )
            for item, request in zip(batch, new_requests(len(batch)), strict=True)
        ]
        ask = self._in_time()
        while submits:
            taken = await self._caller.submit_many(self._call(submits), ask)
            sent, batch, submits = zip(batch, submits, taken.answers, strict=True), [], []
            for item, submit, answer in sent:
                if isinstance(answer, int):
                    item.round = answer
                elif isinstance(error := answer.as_error(), Unavailable):
                    batch.append(item)
                    submits.append(as_resent(submit))
                else:
                    item.outcome = error

    def _conclude(self, batch: list[Item]) -> None:
        """Raises its first refusal."""
        self.count += sum(item.is_answered for item in batch)
        for item in batch:
            if self._on_conflict and item.is_conflict:
                assert isinstance(item.outcome, Conflict)
                self._on_conflict(item.given_key, item.outcome)
                item.is_done = True
            elif isinstance(item.outcome, Exception):
                raise item.outcome

    async def _choose_version(self, keys: list[str]) -> None:
        """Rounds wait for no worker that does not exist, so a job that runs must have its floor of them."""
        model, ask, until = self._model, self._in_time, monotonic() + WORKERS_WAIT_S
        info: JobInfo = await ask()(DescribeJob(job=model.job), JobInfo)
        while info.state == "running":
            if not (lack := (await self._caller.submit_many(self._call([]), ask())).lacks_workers):
                break
            if monotonic() > until:
                raise Overloaded(
                    f"the rounds of job {info.name!r} would be short, as {lack}. "
                    "Start its workers, or pause it first"
                )
            await asyncio.sleep(RECHECK_S)
        if model.version == UNDECIDED:
            found: Versions = await ask()(FindVersions(job=model.job, keys=keys, needs=model.needs), Versions)
            if found.served:
                model.version, model.is_chosen = found.served[0], True

    def _call(self, submits: list[Submit]) -> SubmitMany:
        model = self._model
        return SubmitMany(job=model.job, submits=submits, version=model.version, needs=model.needs)
