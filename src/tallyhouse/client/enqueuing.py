"""`enqueue`: hands a job its inputs a batch at a time, and waits for no seal."""

from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterable, Iterator
from itertools import count
from typing import Any

from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.client.items import Item, OnConflict
from tallyhouse.client.window import Keyed, Pair, drafts_among, item_of, log, pairs_of
from tallyhouse.errors import Conflict, Unavailable
from tallyhouse.model.job import UNDECIDED
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    BATCH_INPUTS,
    ChooseVersion,
    Chosen,
    Submit,
    SubmitMany,
    as_resent,
    new_requests,
)

HELD_BATCHES = 32  # of whose bytes one batch's stored inputs may have in memory

Step = Coroutine[Any, Any, None]


class Enqueuer:
    """The caller's thread makes the batches, and the client's loop sends them."""

    def __init__(
        self,
        name: str,
        model: Submit,
        caller: Caller,
        in_time: Callable[[], Ask],
        on_conflict: OnConflict | None,
    ) -> None:
        """`model` has what the submits share."""
        self.count = 0  # of the inputs that have a round
        self._model, self._caller, self._in_time, self._on_conflict = model, caller, in_time, on_conflict
        self._name, self._wait = name, ""  # why its queue did not move, as last heard
        self._held: deque[Item] = deque()  # taken, and not yet concluded
        self._drafts = set[int]()
        self._must_choose = model.is_chosen = model.version == UNDECIDED
        model.is_backlog = True

    def steps(self, inputs: Keyed, keys: list[str], unsent: deque[Pair]) -> Generator[Step, None, None]:
        """Run each before taking the next. `keys` are as from `known_keys`.

        `unsent` gets the inputs taken that may have no round.
        """
        self._drafts = drafts_among(inputs) if self._model.replace else set()
        try:
            for batch in self._batches(pairs_of(inputs)):
                if self._must_choose:
                    yield self._choose_version(keys or [item.key for item in batch])
                yield self._send(batch)
                self._conclude(batch)
            if self._wait:
                log.warning("job %r is waiting: %s", self._name, self._wait)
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
        batch, size = list[Item](), 0
        beside = self._model.shared_bytes + limits.NAME_CHARS  # for a version to come
        for item in map(item_of, pairs, count()):
            self._held.append(item)
            size += (more := max(item.size(limits.INPUT_BYTES), len(item.input) // HELD_BATCHES) + beside)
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
                is_draft=item.place in self._drafts,
            )
            for item, request in zip(batch, new_requests(len(batch)), strict=True)
        ]

    async def _send(self, batch: list[Item]) -> None:
        submits, ask = self._submits(batch), self._in_time()
        while submits:
            taken = await self._caller.submit_many(self._call(submits), ask)
            self._wait = taken.held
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

    async def _choose_version(self, keys: list[str]) -> None:
        model = self._model
        call = ChooseVersion(job=model.job, keys=keys, needs=model.needs)
        chosen: Chosen = await self._in_time()(call, Chosen)
        model.version, self._must_choose = chosen.for_queue, not chosen.is_firm

    def _call(self, submits: list[Submit]) -> SubmitMany:
        model = self._model
        return SubmitMany(job=model.job, submits=submits, version=model.version, needs=model.needs)
