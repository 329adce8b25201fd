"""One job, its rounds and its seals, for asyncio."""

import asyncio
import contextlib
import itertools
import math
import os
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from functools import partial
from numbers import Real
from time import monotonic
from types import EllipsisType
from typing import Any, Unpack

from tallyhouse.client.connection import Connection, Deadline
from tallyhouse.client.definition import Settings, check_retry, plain, seconds_until
from tallyhouse.client.details import Details
from tallyhouse.client.enqueuing import Enqueuer
from tallyhouse.client.feed import Feed
from tallyhouse.client.items import Key, OnConflict
from tallyhouse.client.judges import Named
from tallyhouse.client.map_calls import MapCalls
from tallyhouse.client.mapping import Mapper, Options
from tallyhouse.client.maps import Maps
from tallyhouse.client.ramp import Ramp
from tallyhouse.client.rounds import Round, Seal, checked
from tallyhouse.client.tracing import meta_to_send
from tallyhouse.client.waiters import PAGE, SettledWaiters, Waiters
from tallyhouse.client.window import Keyed, Pair, Window, key_text, known_keys, pairs_of
from tallyhouse.errors import Conflict, Invalid, JobClosed, NotFound
from tallyhouse.model.contributors import Contributor, contributors_of
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.job import JobInfo, JobSpec, encode_input
from tallyhouse.model.notes import Meta
from tallyhouse.model.question import hashes_of_input, lost_round
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.rounds.replicated import pages
from tallyhouse.wire.api import DeleteJob, Forward, Forwarded
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import (
    AskAgain,
    DescribeJob,
    DescribeRound,
    FindKey,
    FindShort,
    ReadClock,
    ReadDetail,
    ReadDetails,
    ReadPage,
    ReadSeals,
    Seals,
    Submit,
    as_resent,
    new_request,
)

POLL_S = 20.0
IDLE_S = 0.75  # a reader that waited this long, and has as long until the next start, need not ask at once
CLOCK_READS = 3
BATCH_KEYS = 1000  # in one cancel
TURN_ITEMS = 1024  # that an async map handles before other tasks have a turn


class Job:
    """Made by `Client.job`. It is bound to the job's id, so it never follows a later job of the same name."""

    def __init__(self, connection: Connection, info: JobInfo, named: Named) -> None:
        self.name: str = info.name
        self.id: int = info.id
        self.spec: JobSpec = info.spec  # as last seen; `info` refreshes it
        self._shard = info.shard
        self._namings = [named]  # with one more for each update that changes the judges
        self._connection, self._caller = connection, Caller(info.id)
        unlimited = connection.deadline(None)
        self._waiters = Waiters(self._next, self.info, unlimited)
        self._settled = SettledWaiters(
            self.id, self.name, self._poll, partial(self._forward, deadline=unlimited)
        )
        self._details = Details(info.id, info.name, self._forward)
        self._maps = Maps(connection, info.id, info.name)
        self._owner = b""  # of the inputs that it maps or enqueues: see sync.Run

    def __repr__(self) -> str:
        return f"<Job {self.name!r}>"

    async def submit(
        self,
        input: Any,
        *,
        key: Key | None = None,
        after: int | None = None,
        retry: AskAgain = False,
        replace: bool = False,
        version: str | None = None,
        meta: Meta | None = None,
    ) -> "Round":
        """Start a round, or find the one that has this key, input, version and needs.

        `retry` asks again if that round was short, or thin, and `replace` if the key has another input.
        With `after`, a new key raises Conflict unless that is the latest round, so of two drivers one stops.
        A new round's tasks get `meta`, which is no part of the question.
        """
        key = None if key is None else key_text(key)
        call = self._submit_model(named := self._named.at(version), retry, replace, meta)
        call.input, call.key, call.after = encode_input(input), key, after
        call.input_hash, call.raw_hash = hashes = hashes_of_input(call.input)
        await self._maps.after_those_left()
        return Round(self, await self._caller.submit(call, self._in_time()), key, hashes, named)

    async def map(
        self,
        inputs: Keyed | AsyncIterable[Pair],
        *,
        ordered: bool = True,
        timeout: float | None = None,
        window: int | None = None,
        retry: AskAgain = True,
        replace: bool = False,
        version: str | None = None,
        on_conflict: OnConflict | None = None,
        meta: Meta | None = None,
    ) -> AsyncIterator["Seal"]:
        """One version's seal for each (key, input): in order, or else as they settle.

        It takes `window` inputs ahead of the reader, or by default as many as keep the fleet busy, and waits
        while the job lacks workers or room. After `timeout` it takes no more, and stops the unfinished ones.
        With `retry` it asks again for a key that was short in an earlier run, or that the fleet lets down.
        A key that has another input raises Conflict, unless there is `replace` or `on_conflict`.
        """
        taken = Window(window, ordered, on_conflict)
        mapper = self._mapper(known_keys(inputs), taken, retry, replace, version, timeout, meta)

        async def due() -> AsyncIterator[Seal]:
            for item in taken.due():
                if item is None:
                    await mapper.wait()
                else:
                    assert isinstance(item.outcome, SealRecord)
                    seal = Seal(await self._whole(item.outcome, patient=True), self)
                    seal.key, seal.reused = item.given_key, item.reused
                    yield seal

        self._maps.start(mapper)
        is_cancelled = False
        try:
            if isinstance(inputs, AsyncIterable):
                with contextlib.closing(Feed(inputs, mapper, self._maps.unsent)) as feed:
                    while await feed.step():
                        async for seal in due():
                            yield seal
            else:
                for item in taken.read(inputs):
                    if mapper.add(item):
                        mapper.nudge()
                    if item.place % TURN_ITEMS == TURN_ITEMS - 1:
                        await asyncio.sleep(0)
                    if taken.has_due or taken.must_wait:
                        async for seal in due():
                            yield seal
            taken.has_ended = True
            async for seal in due():
                yield seal
        except asyncio.CancelledError:
            is_cancelled = True
            raise
        finally:
            del inputs  # see Feed.close
            taken.keep_in_hand()
            mapper.abandon()
            if (
                not is_cancelled
            ):  # a timeout must not be held up, so that hands in its inputs in the background
                await mapper.wait_if_left()

    async def enqueue(
        self,
        inputs: Keyed,
        *,
        retry: AskAgain = True,
        replace: bool = False,
        version: str | None = None,
        on_conflict: OnConflict | None = None,
        meta: Meta | None = None,
    ) -> int:
        """Give each (key, input) a round, as `map` would, and return their count without waiting for seals.

        The rounds run with no driver. After an error, `unsent` has the inputs that were taken in vain.
        """
        queue = self._enqueuer(retry, replace, version, on_conflict, meta)
        await self._maps.after_those_left()
        steps = queue.steps(pairs_of(inputs), known_keys(inputs), self._maps.unsent)
        with contextlib.closing(steps):
            for step in steps:
                await step
        return queue.count

    async def unsent(self) -> list[Pair]:
        """Take back the (key, input) pairs that maps took from iterators, and left without a round.

        Also those that were queued while the job lacked workers. Give them to another `map`.
        """
        await self._maps.after_those_left()
        return self._maps.take_unsent()

    async def seal(
        self,
        round: int | None = None,
        timeout: float | EllipsisType | None = ...,
        *,
        key: Key | None = None,
        ordered: bool = True,
    ) -> "Seal":
        """The seal of a round, or of a key's current input under the job's version and needs.

        It waits as long as any call does; with timeout=0 it raises NotFound. Unless `ordered`, it waits only
        until the round has settled, and not for earlier ones.
        """
        if key is not None and round is None:
            namings = [named.filled_from(self._named) for named in self._namings]
            seal = await self.seal(await self._find(key), timeout, ordered=ordered)
            if seal.key != key_text(key):
                raise Conflict(lost_round(seal.record))
            return checked(seal, namings)
        if key is not None or round is None:
            raise Invalid("give either a round's number or key=")
        if round < 1:
            raise Invalid(f"rounds are numbered from 1, not {round}")
        if timeout == 0:
            call = ReadSeals(job=self.id, after=int(round) - 1, limit=1, ordered=ordered, until=int(round))
            records = (await self._forward(call, Seals)).seals
            if not records:
                raise NotFound(f"round {round} of {self.name!r} has not sealed")
        else:
            deadline = self._to_seal(round, self._connection.timeout if timeout is ... else timeout)
            records = await (self._waiters if ordered else self._settled).seal(int(round), deadline)
            if not records:
                raise JobClosed(f"job {self.name!r} was closed before round {round} could open")
        return Seal(await self._whole(records[0]), self)

    async def latest_short(self) -> "Seal":
        """The seal of the latest round that has settled short. NotFound if there has been none."""
        return await self.seal(await self._forward(FindShort(job=self.id), int), ordered=False)

    async def progress(self, round: int | None = None, *, key: Key | None = None) -> Progress:
        """How far an open or queued round has got, by default the oldest. NotFound for any other."""
        if key is not None and round is not None:
            raise Invalid("give either a round's number or key=")
        number = round if key is None else await self._find(key)
        progress: Progress = await self._forward(DescribeRound(job=self.id, round=number), Progress)
        return progress

    async def _find(self, key: Key) -> int:
        number: int = await self._forward(
            FindKey(job=self.id, key=key_text(key), **self._named._asdict()), int
        )
        return number

    async def seals(
        self, after: int = 0, *, follow: bool = True, timeout: float | None = None
    ) -> AsyncIterator["Seal"]:
        """Every seal after that round, with no gap or repeat, until the job is closed.

        Without `follow` it stops at the latest seal. `timeout` bounds the wait for each one.
        """
        asked = monotonic()
        while records := await self._batch(after, follow, timeout):
            caught_up = follow and monotonic() - asked > IDLE_S
            unhurried_until = monotonic() + (self.spec.every or 0) - records[-1].elapsed - IDLE_S
            for record in records:
                yield Seal(await self._whole(record), self)
            if caught_up and monotonic() < unhurried_until:
                await self._connection.company()
            after, asked = records[-1].round, monotonic()

    async def detail(self, round: int, *, names: bool = True, values: bool = False) -> Detail:
        """A sealed round's contributors as they are stored."""
        return await self._details.one(round, names, values)

    async def details(self, rounds: Iterable[int], *, values: bool = True) -> list[Detail | None]:
        """Several rounds' details, with names, read at once. None for one that has expired."""
        return await self._details.many(rounds, values)

    async def contributors(self, rounds: Iterable[int]) -> list[list[Contributor] | None]:
        """Several rounds' lists, far sooner than by asking each seal. None for one that has expired."""
        details = await self.details(rounds, values=False)
        return [None if detail is None else contributors_of(detail) for detail in details]

    async def info(self) -> JobInfo:
        """The job's definition, state and counts, as of now."""
        info: JobInfo = await self._forward(DescribeJob(job=self.id), JobInfo)
        self.spec = info.spec
        return info

    async def set_input(self, input: Any) -> None:
        """Replace a periodic job's standing input, from the next round that opens."""
        await self._change(input=encode_input(input))

    async def update(self, **settings: Unpack[Settings]) -> None:
        """Change settings, from the next round that opens."""
        await self._change(spec=plain(settings))
        if (named := self._named.after(settings)) != self._named:
            self._namings.append(named)

    async def pause(self) -> None:
        """Open no more rounds until `resume`. Open ones finish, and submitted inputs queue."""
        await self._change(state="paused")

    async def resume(self, *, start_at: float | None = None) -> None:
        """`start_at` is the Unix time, on this machine's clock, of a periodic job's next start."""
        await self._change(
            state="running", start_at=None if start_at is None else await self._on_clock(start_at)
        )

    async def cancel(self, keys: Iterable[Key] | None = None, *, running: bool = False) -> None:
        """Withdraw the inputs that have not started, or only those with these keys.

        Their rounds seal as `cancelled`, and their keys can be submitted again. With `running`, open rounds
        also close, with the results that they hold, and their tasks are cancelled. Otherwise those finish.
        """
        if keys is None:
            await self._cancel(None, running)
            return
        if isinstance(keys, str | int):
            raise Invalid("keys must be a list of keys, not one key")
        texts = list(map(key_text, keys))
        for at in range(0, len(texts), BATCH_KEYS):
            await self._cancel(texts[at : at + BATCH_KEYS], running)

    async def _cancel(self, keys: list[str] | None, running: bool) -> None:
        """Also the inputs that this client's maps have taken and have yet to submit."""
        deadline, mappers = self._connection.deadline(self._connection.timeout), self._maps.running
        for mapper in mappers:
            mapper.withdraw(None if keys is None else set(keys))
        try:
            async with deadline.limit():
                await asyncio.gather(*(mapper.flush() for mapper in mappers))
        except TimeoutError:
            raise deadline.error() from None
        await self._caller.cancel(keys, partial(self._forward, deadline=deadline), bool(running))

    async def close(self) -> None:
        """Take no more inputs. Queued ones still run, unless the job is paused, and seals stay readable."""
        await self._maps.after_those_left()
        await self._change(state="closed")

    async def delete(self) -> None:
        """Drop the job and its history, and free its name."""
        await self._connection.call(DeleteJob(name=self.name, job=self.id, shard=self._shard), None)

    @property
    def _named(self) -> Named:
        return self._namings[-1]

    def _mapper(
        self,
        keys: list[str],
        window: Window,
        retry: AskAgain,
        replace: bool,
        version: str | None,
        timeout: float | None,
        meta: Meta | None,
    ) -> Mapper:
        if timeout is not None and (
            isinstance(timeout, bool) or not isinstance(timeout, Real) or not timeout > 0
        ):
            raise Invalid(f"timeout must be a number of seconds above 0, not {timeout!r:.80}")
        timeout = None if timeout is None or timeout == math.inf else float(timeout)
        owner = self._owner or (b"" if timeout is None else os.urandom(16))
        named, retry = self._named.at(version), check_retry(retry)
        options = Options(named, retry, bool(replace), owner, keys, timeout, self._connection.timeout)
        calls = MapCalls(self.id, self.name, self._caller, self._forward, self._connection.deadline)
        return Mapper(calls, window, Ramp(self.spec.fanout), options._replace(meta=meta_to_send(meta)))

    def _enqueuer(
        self,
        retry: AskAgain,
        replace: bool,
        version: str | None,
        on_conflict: OnConflict | None,
        meta: Meta | None,
    ) -> Enqueuer:
        model = self._submit_model(self._named.at(version), retry, replace, meta)
        model.owner = self._owner
        return Enqueuer(model, self._caller, self._in_time, on_conflict)

    def _submit_model(self, named: Named, retry: AskAgain, replace: bool, meta: Meta | None) -> Submit:
        call = Submit(job=self.id, input=b"", request=new_request(), meta=meta_to_send(meta))
        call.retry, call.replace = check_retry(retry), bool(replace)
        call.version, call.needs = named
        return call

    async def _withdraw(self) -> None:
        await self._caller.withdraw(self._owner, self._in_time())

    async def _whole(self, record: SealRecord, patient: bool = False) -> SealRecord:
        """A large result is fetched only now, so that a page of seals never holds more than one."""
        if not record.is_stored_apart:
            return record
        stored = await self._details.pages(record.round, self._connection.deadline(None) if patient else None)
        return await asyncio.to_thread(pages.with_result, record, self.spec.aggregate, stored)

    async def _batch(self, after: int, follow: bool, timeout: float | None) -> list[SealRecord]:
        if follow:
            return await self._next(after, PAGE, self._to_seal(after + 1, timeout))
        page: Seals = await self._forward(ReadSeals(job=self.id, after=int(after), limit=PAGE), Seals)
        return page.seals

    async def _next(self, after: int, limit: int, deadline: Deadline) -> list[SealRecord]:
        return await self._poll(ReadSeals(job=self.id, after=int(after), limit=limit), deadline)

    def _to_seal(self, round: int, timeout: float | None) -> Deadline:
        return self._connection.deadline(timeout, f"round {round} of {self.name!r} did not seal")

    async def _poll(self, call: ReadSeals, deadline: Deadline) -> list[SealRecord]:
        """The next seals, or none if there will never be any."""
        call.wait = POLL_S
        while True:
            page: Seals = await self._forward(call, Seals, deadline)
            if page.seals or page.ended:
                return page.seals
            deadline.cause = ""

    async def _on_clock(self, unix_time: float) -> float:
        """That moment on the shard's clock. A reading is late by its way there, so the lowest is the best."""
        moments: list[float] = []
        for _ in range(CLOCK_READS):
            ahead_s = seconds_until(unix_time)
            moments.append(await self._forward(ReadClock(), float) + ahead_s)
        return min(moments)

    async def _change(self, **fields: Any) -> None:
        self.spec = (await self._caller.change(self._in_time(), **fields)).spec

    def _in_time(self) -> Ask:
        """For the calls of one operation, which share the client's timeout."""
        return partial(self._forward, deadline=self._connection.deadline(self._connection.timeout))

    async def _forward(
        self,
        call: Forwarded,
        reply: Any,
        deadline: Deadline | None = None,
    ) -> Any:
        local = isinstance(call, ReadPage) or (
            self._connection.pinned and isinstance(call, ReadSeals | ReadDetail | ReadDetails)
        )
        attempts = itertools.count()

        def forward() -> Forward:
            resent = next(attempts) > 0
            return Forward(
                shard=self._shard, call=as_resent(call) if resent else call, local=local, resent=resent
            )

        return await self._connection.call(forward, reply, deadline)
