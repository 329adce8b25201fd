"""`enqueue`: hands a job its inputs a batch at a time, and waits for no seal."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterable, Iterator
from itertools import chain, count
from time import monotonic
from typing import Any

from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.client.guesses import Guess
from tallyhouse.client.items import Item, OnConflict
from tallyhouse.client.versions import PROBES, RECHECK_S, SAMPLE_KEYS, find_for_good, lookup, on_trial, probe
from tallyhouse.client.window import Pair, item_of
from tallyhouse.errors import Conflict, Overloaded, Unavailable
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    BATCH_INPUTS,
    DescribeJob,
    Submit,
    SubmitMany,
    Versions,
    as_resent,
    new_requests,
)

WORKERS_WAIT_S = 3.0
AHEAD_BATCHES = 64  # of an iterator, which it holds while it looks for a graded key to choose its version by,
AHEAD_S = 10.0  # for about so long at most

Step = Coroutine[Any, Any, None]


class Enqueuer:
    """The caller's thread makes the batches, and the client's loop sends them."""

    def __init__(
        self, model: Submit, caller: Caller, in_time: Callable[[], Ask], on_conflict: OnConflict | None
    ) -> None:
        """`model` has what the submits share."""
        self.count = 0  # of the inputs that have a round
        self._model, self._caller, self._in_time, self._on_conflict = model, caller, in_time, on_conflict
        self._held: deque[Item] = deque()  # taken, and not yet concluded
        self._found = Versions([model.version], model.version, (), 0)
        self._follows_job = False  # whose version may be changed or removed while the inputs are queued
        model.is_chosen = model.version == UNDECIDED

    def steps(
        self, pairs: Iterable[Pair], keys: list[str], unsent: deque[Pair]
    ) -> Generator[Step, None, None]:
        """Run each before taking the next. `keys` are as from `known_keys`.

        `unsent` gets the inputs taken that may have no round.
        """
        try:
            batches, ahead, ends = self._batches(pairs), list[list[Item]](), monotonic() + AHEAD_S
            for batch in batches:
                if not ahead:
                    yield self._await_workers()
                ahead.append(batch)
                if self._model.is_chosen:
                    items = self._held if self._found.is_tied else batch
                    yield self._look_up(keys or [item.key for item in items], not keys)
                reads_on = self._is_in_doubt or (self._found.is_tied and len(self._held) < SAMPLE_KEYS)
                if keys or not reads_on or len(ahead) == AHEAD_BATCHES or monotonic() > ends:
                    break
            is_guess = not keys and self._is_in_doubt
            guess = Guess(self._model.job, self._found.submitted)
            if ahead and not self._follows_job:
                yield self._choose_version(ahead[0])
            for batch in chain(ahead, batches):
                if is_guess:
                    yield guess.check(batch, self._model.version, self._in_time())
                yield self._send([item for item in batch if not item.is_answered])
                self._conclude(batch)
        finally:
            left = (item for item in self._held if not (item.is_answered or item.is_done))
            unsent += ((item.given_key, values.decode(item.input)) for item in left)

    async def count_known(self, pairs: Iterable[Pair]) -> int:
        """In place of `steps`: it only finds the inputs' rounds."""
        self._model.only_finds, self._model.is_chosen = True, False
        for batch in self._batches(pairs):
            await self._send(batch)
        return sum(item.is_answered for item in self._held)

    def _batches(self, pairs: Iterable[Pair]) -> Iterator[list[Item]]:
        batch, size, beside = (
            list[Item](),
            0,
            self._model.shared_bytes + limits.NAME_CHARS,
        )  # for a version to come
        for item in map(item_of, pairs, count()):
            self._held.append(item)
            size += (more := item.size + beside)
            if len(batch) == BATCH_INPUTS or (batch and size > BATCH_BYTES):
                yield batch
                batch, size = [], more
            batch.append(item)
        if batch:
            yield batch

    def _submits(self, batch: list[Item]) -> list[Submit]:
        return [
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

    async def _send(self, batch: list[Item]) -> None:
        submits, ask = self._submits(batch), self._in_time()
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
            self._held.popleft()

    async def _await_workers(self) -> None:
        """Rounds wait for no worker that does not exist, so a job that runs must have its floor of them."""
        model, ask, until = self._model, self._in_time, monotonic() + WORKERS_WAIT_S
        info: JobInfo = await ask()(DescribeJob(job=model.job), JobInfo)
        self._follows_job = model.is_chosen and info.spec.version is not None
        while info.state == "running":
            if not (lack := (await self._caller.submit_many(self._call([]), ask())).lacks_workers):
                break
            if monotonic() > until:
                raise Overloaded(
                    f"the rounds of job {info.name!r} would be short, as {lack}. "
                    "Start its workers, or pause it first"
                )
            await asyncio.sleep(RECHECK_S)

    async def _look_up(self, keys: list[str], has_more: bool) -> None:
        call = replace(lookup(self._model.job, keys, has_more), needs=self._model.needs)
        ask, has_waited = self._in_time(), self._found.may_gain
        self._found = await (ask(call, Versions) if has_waited else find_for_good(ask, call))

    @property
    def _is_in_doubt(self) -> bool:
        """Whether its keys so far are new, and further ones could change the choice."""
        found = self._found
        return found.submitted > 0 and len(found.served) != 1 and found.stored == UNDECIDED

    async def _choose_version(self, first: list[Item]) -> None:
        """Where nothing shows which version to take, the shard chooses one when the inputs start."""
        model, found = self._model, self._found
        model.follows = found.submitted + 1
        if not found.served:
            model.favours = (found.is_proven and found.stored) or UNDECIDED
        elif not on_trial(found):
            model.version = found.served[0]
        elif probed := await probe(
            self._caller, self._in_time(), self._submits(first[:PROBES]), found.served
        ):
            model.version, model.favours = probed.version if probed.has_graded else UNDECIDED, probed.favours
            for item, answer in zip(first, probed.taken.answers, strict=False):
                if not isinstance(answer, int):
                    break  # it is sent again, and no later input may pass it
                item.round = answer

    def _call(self, submits: list[Submit]) -> SubmitMany:
        model = self._model
        return SubmitMany(job=model.job, submits=submits, version=model.version, needs=model.needs)
