"""The cluster's side of `map`: one task submits inputs in batches, and another reads seals in pages.

One batch is in flight at a time, so rounds are numbered in the inputs' order, and a driver that is refused
sends less and not more. Each reply also says how many rounds are open and whether the job has its workers.
While it only waits, the driver asks for that news with an empty batch. Every batch names the run's judges.
"""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Container
from time import monotonic
from typing import Any, NamedTuple

from msgspec.structs import replace

from tallyhouse.client.corrections import Corrections
from tallyhouse.client.judges import Named
from tallyhouse.client.map_calls import WaitNotice
from tallyhouse.client.ramp import Ramp
from tallyhouse.client.retries import Item, OnConflict, Retries
from tallyhouse.client.trial import Trial
from tallyhouse.client.window import Window, sample_of
from tallyhouse.errors import (
    Cancelled,
    Conflict,
    Expired,
    Invalid,
    JobClosed,
    Overloaded,
    TallyhouseError,
    Unavailable,
)
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.question import is_of_unknown_version, is_seal_of
from tallyhouse.model.seal import SealRecord
from tallyhouse.wire.caller import Ask
from tallyhouse.wire.calls import (
    BATCH_BYTES,
    BATCH_INPUTS,
    FIRST_KEYS,
    AskAgain,
    FindVersions,
    Refusal,
    Submit,
    SubmitMany,
    Taken,
    Versions,
    new_request,
    new_requests,
)

PAGE = 256
PAUSE_S = 0.02, 1.0  # between calls that change nothing: the first pause, which doubles up to the longest
FIRST_BATCH_BYTES = 128 << 10  # which then follows the way to the cluster,
BATCH_S = 1.0  # so that a batch takes about this long at most
LOOK_AHEAD_S = 2.0  # for more keys of an iterator whose first are new
LEAVE_S = 5.0  # to submit the inputs in hand, once the reader has gone


class Options(NamedTuple):
    named: Named
    retry: AskAgain
    replace: bool
    owner: bytes
    known_keys: list[str]  # none for an iterator, which cannot give its inputs again


def check_retry(retry: AskAgain) -> AskAgain:
    if isinstance(retry, str) and retry != "thin":
        raise Invalid(f"retry must be True, False or 'thin', not {retry!r:.80}")
    return retry if retry == "thin" else bool(retry)


class Mapper:
    def __init__(
        self,
        job_id: int,
        name: str,
        window: Window,
        ramp: Ramp,
        options: Options,
        ask: Ask,
        submit: Callable[[SubmitMany], Awaitable[Taken]],
        read: Callable[[int, int], Awaitable[list[SealRecord]]],
        seen: Callable[[], int] = int,
    ) -> None:
        """`read(after, limit)` waits for the next seals, and gives none if there will never be any."""
        self._job_id, self._name, self._window, self._ramp = job_id, name, window, ramp
        self._options, self._ask, self._submit, self._read = options, ask, submit, read
        self._retries, self._seen = Retries(options.retry), seen
        self._trial = Trial(options.known_keys, bool(options.retry))
        self._corrections = Corrections()
        self._batch_bytes = FIRST_BATCH_BYTES
        self._sending = asyncio.Lock()
        self._judges = Named(UNDECIDED, None)  # of the rounds that it is submitting
        self._rounds_before: int | None = None  # how many the job had when the run began
        self._submitted_keys: set[str] = set()  # under retry="thin", which asks each again only once
        self._notice = WaitNotice(name)
        self._awaited: dict[int, list[Item]] = {}  # by round
        self._reader: asyncio.Task[None] | None = None
        self._reading_from = 0
        self._has_work = asyncio.Event()
        self._progressed = asyncio.Event()
        self._error: Exception | None = None
        self._left, self._ended = asyncio.Event(), asyncio.Event()
        self._seen_before_cancel: int | None = None

    def add(self, item: Item) -> None:
        item.seen = self._seen()
        if self._trial.add(item):
            self._retries.add(item)
        self._has_work.set()

    async def wait(self) -> None:
        """Until the caller has a seal to take, or room for an input."""
        self.stall()
        await self.until(lambda: not self._window.must_wait)

    async def until(self, is_ready: Callable[[], bool]) -> None:
        """It is looked at again after each change, and each `wake`."""
        while not is_ready():
            if self._error:
                raise self._error
            self._progressed.clear()
            await self._progressed.wait()

    def wake(self) -> None:
        self._progressed.set()

    def stall(self) -> None:
        """No input may come until the caller has had a seal."""
        if not self._trial.is_over:
            self._trial.is_stalled = True
            self._moved()

    def withdraw(self, keys: Container[str] | None) -> None:
        """Start no round for the inputs in hand from now on, or for those with these keys."""
        for item in self._window.items:
            item.is_withdrawn |= keys is None or item.key in keys

    async def flush(self) -> None:
        """Until the batch that is on its way has been answered."""
        async with self._sending:
            pass

    async def leave(self) -> None:
        """The reader has gone. Returns once the inputs that were taken from an iterator have been queued."""
        self.abandon()
        await self._ended.wait()

    def abandon(self) -> None:
        self._stop(Invalid("this client is closed"))  # or else nobody reads on
        self._left.set()

    async def wait_if_left(self) -> None:
        if self._left.is_set():
            await self._ended.wait()

    async def run(
        self,
        earlier: Callable[[], Awaitable[None]] | None = None,
        hand_back: Callable[[list[tuple[str, Any]]], None] = lambda _: None,
    ) -> None:
        """Until it is left or cancelled. Rounds already submitted then go on, and their keys find them again.

        `asyncio.run` cancels every task as it ends, perhaps while this hands in, which is then repeated.
        """
        feeding = asyncio.create_task(self._feed_after(earlier))
        try:
            with contextlib.suppress(asyncio.CancelledError):
                await self._left.wait()
            self.abandon()
            for _ in range(0 if self._options.known_keys else 2):
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.create_task(self._hand_in())
                    break
        finally:
            for task in filter(None, (feeding, self._reader)):
                task.cancel()
            hand_back([] if self._options.known_keys else self._window.unsent)
            self._ended.set()

    def take_seal(self, item: Item, on_conflict: OnConflict | None) -> SealRecord | None:
        if isinstance(item.outcome, Cancelled):
            self._note_cancel(item)
        return item.take_seal(on_conflict)

    def _note_cancel(self, item: Item) -> None:
        """If that cancel was of every input, the others are unwanted too. The shard knows whether it was."""
        self._seen_before_cancel = item.seen if self._seen_before_cancel is None else self._seen_before_cancel

    async def _hand_in(self) -> None:
        """It waits a little for room, but not for workers, since its caller has moved on."""
        with contextlib.suppress(TallyhouseError, TimeoutError):
            async with asyncio.timeout(LEAVE_S), self._sending:
                unsent = Retries(False)
                for item in self._window.unanswered:
                    unsent.add(item)
                while batch := unsent.take(BATCH_INPUTS, BATCH_BYTES):
                    try:
                        taken = await self._send(batch)
                        answered = list(zip(batch, taken.answers, strict=True))
                    except Overloaded as error:
                        answered = [(item, Refusal.of(error)) for item in batch]
                    for item, answer in answered:
                        if isinstance(answer, int):
                            item.is_stranded = bool(taken.lacks_workers) and answer > taken.sealed
                    if refused := [item for item, answer in answered if _is_for_now(answer)]:
                        unsent.put_back(refused)
                        await asyncio.sleep(PAUSE_S[0])

    async def _feed_after(self, earlier: Callable[[], Awaitable[None]] | None) -> None:
        try:
            if earlier:
                await earlier()
            await self._feed()
        except Exception as error:
            self._stop(error)

    def _stop(self, error: Exception) -> None:
        self._error = self._error or error
        self._progressed.set()

    async def _feed(self) -> None:
        pause_s, refusal = PAUSE_S[0], ""
        while True:
            if not self._awaited:
                await self._rest(None)
            while (room := self._ramp.room(monotonic())) <= 0:
                await asyncio.sleep(PAUSE_S[0])
            keys = None
            while not self._trial.is_over and keys != self._trial.keys:  # more may come meanwhile
                await self._choose_judges(keys := self._trial.keys)
            most = 0 if self._judges.version == UNDECIDED else 1 if refusal else min(room, BATCH_INPUTS)
            async with self._sending:
                if self._error:
                    return
                refusal, changed = await self._exchange(self._retries.take(most, self._batch_bytes))
            pause_s = PAUSE_S[0] if changed else min(2 * pause_s, PAUSE_S[1])
            if refusal:
                await asyncio.sleep(pause_s * random.uniform(0.5, 1))
            else:
                await self._rest(pause_s)

    async def _choose_judges(self, keys: list[str]) -> None:
        """On a change, every input that has not been handed over starts again. Its old round runs on."""
        call = FindVersions(
            job=self._job_id,
            keys=keys,
            until=self._rounds_before,
            has_more=self._judges.version == UNDECIDED and not self._options.known_keys,
            **self._options.named._asdict(),
        )
        try:
            found: Versions = await self._ask(call, Versions)
        except TimeoutError:
            if self._judges.version == UNDECIDED:
                raise
            return  # a reader waits for its seals for as long as it takes
        if self._rounds_before is None:
            self._rounds_before = found.submitted
            if call.has_more and found.submitted and len(found.served) > 1 and found.stored == UNDECIDED:
                await self._look_ahead()
                await self._choose_judges(self._trial.keys)
                return
        if self._trial.is_over:
            return
        judges = Named(self._trial.choose(keys, found.served, found.stored), found.needs)
        if judges != self._judges:
            self._judges, self._awaited, self._retries = judges, {}, Retries(self._retries.enabled)
            self._submitted_keys.clear()
            if self._reader:
                self._reader.cancel()
                self._reader = None
            for item in self._trial.start_over():
                self._retries.add(item)
        self._moved()

    async def _look_ahead(self) -> None:
        """New keys may be on top of a file that one version has graded, and only further keys can tell."""
        self._window.look_ahead()
        self.wake()
        ends = monotonic() + LOOK_AHEAD_S
        while not self._window.must_wait and monotonic() < ends:
            await asyncio.sleep(PAUSE_S[0])
        if len(keys := [item.key for item in self._window.items]) > FIRST_KEYS:
            self._trial.looked_ahead(sample_of(keys))

    async def _rest(self, seconds: float | None) -> None:
        """Until there is something to send, or it is time for news."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while not self._retries.sendable and not self._trial.wants_another:
                    self._has_work.clear()
                    await self._has_work.wait()

    async def _exchange(self, batch: list[Item]) -> tuple[str, bool]:
        """Submit a batch. Returns why any of it must wait, and whether the job has moved on."""
        try:
            began = monotonic()
            taken = await self._send(batch)
        except Overloaded as error:
            self._retries.put_back(batch)
            self._notice.update(str(error))
            self._moved()  # it may have been the last that some suspects were waiting for
            return str(error), False
        except TimeoutError:
            if batch:
                raise
            return "", False  # a reader waits for its seals for as long as it takes
        if batch:
            self._pace_batches(sum(len(item.input) for item in batch), monotonic() - began)
        if taken.lacks_workers:
            self._retries.saw_outage()
        self._retries.note_pace(is_slowed=bool(taken.slowdown))
        refusal = self._record(batch, taken)
        for number in [number for number in self._awaited if number > taken.submitted]:
            self._retries.put_back(self._awaited.pop(number))  # a forced recovery lost it
        if self._judges.version == UNDECIDED:
            refusal = taken.lacks_workers
        has_unsealed = bool(self._awaited) and max(self._awaited) > taken.sealed
        slowdown = taken.slowdown if taken.submitted > taken.sealed else ""
        self._notice.update(refusal or (taken.lacks_workers if has_unsealed else "") or slowdown)
        self._ramp.spend(sum(isinstance(n, int) and n > taken.sealed for n in taken.answers))
        replaying = bool(batch) and all(isinstance(n, int) and n <= taken.sealed for n in taken.answers)
        grew = self._window.follow(0 if taken.lacks_workers else taken.opened - taken.sealed, replaying)
        self._moved()
        return refusal, grew or (bool(batch) and not refusal)

    async def _send(self, batch: list[Item]) -> Taken:
        call = SubmitMany(job=self._job_id, submits=[], **self._judges._asdict())
        submits = list(map(self._call, batch, new_requests(len(batch))))
        if self._seen_before_cancel is None or not self._left.is_set():
            taken = await self._submit(replace(call, submits=submits))
        else:
            submits = [replace(each, seen=self._seen_before_cancel) for each in submits]
            taken = await self._ask(replace(call, submits=submits), Taken)
        answered = zip(batch, submits, taken.answers, strict=True)
        replacing = [item for item, submit, answer in answered if submit.replace and isinstance(answer, int)]
        for item, answer in zip(batch, taken.answers, strict=True):
            item.is_answered |= isinstance(answer, int)
            item.seen = self._seen()
        for item in self._corrections.undone_by(replacing, self._judges.version):
            again = replace(self._call(item, new_request()), replace=True, retry=False, instead_of=0)
            [answer] = (await self._submit(replace(call, submits=[again]))).answers
            if not isinstance(answer, int):
                raise answer.as_error()
        return taken

    def _pace_batches(self, size: int, took_s: float) -> None:
        if took_s > BATCH_S:
            self._batch_bytes = max(FIRST_BATCH_BYTES, self._batch_bytes // 2)
        elif 2 * took_s < BATCH_S:
            self._batch_bytes = min(BATCH_BYTES, max(self._batch_bytes, 2 * size))

    def _call(self, item: Item, request: bytes) -> Submit:
        may_ask = item.fallback is None
        retry = may_ask and self._options.retry
        if retry == "thin" and item.key in self._submitted_keys:
            retry = True
        return Submit(
            job=self._job_id,
            input=item.input,
            input_hash=item.input_hash,
            raw_hash=item.raw_hash,
            request=request,
            key=item.key,
            version=self._judges.version,
            needs=self._judges.needs,
            retry=item.key not in self._retries.short_keys and retry,
            replace=may_ask and self._options.replace and not item.seal,  # it may since have been replaced
            instead_of=item.seal.round if item.seal and may_ask else item.expired,
            only_finds=item.is_withdrawn,
            needs_workers=not self._left.is_set(),
            is_chosen=self._is_chosen,
            owner=self._options.owner,
        )

    @property
    def _is_chosen(self) -> bool:
        return self._options.named.version == UNDECIDED

    def _is_judged(self, item: Item, seal: SealRecord) -> bool:
        is_unknown = is_of_unknown_version(seal.version, seal.question, item.input_hash, seal.key)
        return self._judges.gave(seal) or (is_unknown and self._is_chosen)

    def _record(self, batch: list[Item], taken: Taken) -> str:
        """Returns why some of the batch was refused for now, or an empty string."""
        refused, refusal = [], ""
        for item, answer in zip(batch, taken.answers, strict=True):
            if isinstance(answer, int):
                item.reused = answer <= (self._rounds_before or 0)
                item.was_sealed = item.reused and answer <= taken.sealed
                if self._options.retry == "thin":
                    self._submitted_keys.add(item.key)
                self._await_round(answer, item)
            elif _is_for_now(answer):
                refused.append(item)
                refusal = answer.message
            elif type(error := answer.as_error()) is Conflict and self._options.replace and item.seal:
                item.fallback = item.grade or item.seal
                self._retries.failed(item, error)
            elif isinstance(error, Invalid):
                self._retries.failed(item, type(error)(f"key {item.key!r}: {error}"))
            else:
                self._retries.failed(item, error)
        self._retries.put_back(refused)
        return refusal

    def _await_round(self, number: int, item: Item) -> None:
        """A reader that waits for a later round starts over."""
        self._awaited.setdefault(number, []).append(item)
        if self._reader and (self._reader.done() or number < self._reading_from):
            self._reader.cancel()
            self._reader = None
        if self._reader is None:
            self._reading_from = 0
            self._reader = asyncio.create_task(self._read_seals())

    async def _read_seals(self) -> None:
        try:
            while self._awaited:
                await self._read_page()
                self._moved()
        except Exception as error:
            self._stop(error)

    async def _read_page(self) -> None:
        first = self._reading_from = min(self._awaited)
        try:
            seals = await self._read(first - 1, min(PAGE, max(self._awaited) + 1 - first))
            if not seals:
                raise JobClosed(f"job {self._name!r} was closed before round {first} could open")
        except (Expired, JobClosed) as error:
            for item in self._awaited.pop(first):
                if isinstance(error, Expired) and item.reused and item.expired != first:
                    item.expired = first  # since its key was looked up
                    self._retries.put_back([item])
                else:
                    self._retries.failed(item, error)
            return
        if self._retries.enabled and any(map(self._may_be_the_providers_fault, seals)):
            await self._ask_pace()
        for seal in seals:
            for item in self._awaited.pop(seal.round, ()):
                if not is_seal_of(seal, item.key, item.input_hash, item.raw_hash):
                    self._retries.put_back([item])  # a forced recovery lost its round
                elif seal.cancelled:
                    self._note_cancel(item)
                    raise Cancelled(f"job {self._name!r} was cancelled before key {item.key!r} could start")
                elif not self._is_judged(item, seal):  # they were chosen or changed while it was queued
                    self._retries.put_back([item])
                elif self._retries.enabled and not (item.seal or item.fallback) and _was_interrupted(seal):
                    item.seal, item.asks = seal, item.asks + 1
                    self._retries.put_back([item])
                else:
                    self._retries.sealed(item, seal)

    def _may_be_the_providers_fault(self, seal: SealRecord) -> bool:
        return seal.round in self._awaited and seal.status != "complete" and bool(seal.failed)

    async def _ask_pace(self) -> None:
        """Rounds fail as soon as their provider does, so their seals can outrun the news of a slowdown."""
        with contextlib.suppress(TimeoutError, Overloaded):
            taken = await self._send([])
            self._retries.note_pace(is_slowed=bool(taken.slowdown))

    def _moved(self) -> None:
        self._retries.advance()
        for item in self._trial.advance():
            self._retries.add(item)
        self._retries.spared_asks = self._trial.untried
        self._has_work.set()
        self._progressed.set()


def _is_for_now(answer: int | Refusal) -> bool:
    return isinstance(answer, Refusal) and isinstance(answer.as_error(), Overloaded | Unavailable)


def _was_interrupted(seal: SealRecord) -> bool:
    """Whether a panel is short only because lost workers took some seats' attempts, while others answered.

    That is likelier to be chance than the input's fault, so it is asked once more before it is a suspect.
    """
    short = [seal.panel[tag] for tag in seal.short_tags] if seal.panel and seal.fresh else []
    return bool(short) and all(tag.fresh + tag.interrupted + tag.silent >= tag.floor for tag in short)
