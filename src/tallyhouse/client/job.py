"""One job, its rounds and its seals, for asyncio."""

import asyncio
import contextlib
import itertools
import math
import os
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Mapping
from datetime import timedelta
from functools import partial
from numbers import Integral, Real
from time import monotonic
from types import EllipsisType
from typing import Any, Unpack

from tallyhouse.blobs import Blob
from tallyhouse.client import budgets
from tallyhouse.client.connection import Connection, Deadline
from tallyhouse.client.definition import Settings, check_retry, plain, seconds_until
from tallyhouse.client.details import Details
from tallyhouse.client.enqueuing import Enqueuer
from tallyhouse.client.feed import Feed
from tallyhouse.client.items import Key, OnConflict
from tallyhouse.client.judges import Named
from tallyhouse.client.keyed_rows import Rows, keyed
from tallyhouse.client.map_calls import MapCalls
from tallyhouse.client.mapping import Mapper, Options
from tallyhouse.client.maps import Maps
from tallyhouse.client.pacing import Pacer
from tallyhouse.client.ramp import Ramp
from tallyhouse.client.rounds import Round, Seal, checked
from tallyhouse.client.stowing import Stower, most_bytes, needs_store
from tallyhouse.client.tables import TableReader, check_table, warn_of_settled
from tallyhouse.client.tracing import meta_to_send
from tallyhouse.client.waiters import PAGE, SettledWaiters, Waiters
from tallyhouse.client.window import Keyed, Pair, Window, drafts_among, key_text, known_keys
from tallyhouse.errors import Conflict, Invalid, JobClosed, NotFound
from tallyhouse.model.contributors import Contributor, contributors_of
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.job import JobInfo, JobSpec, encode_input
from tallyhouse.model.notes import Meta, checked_amounts
from tallyhouse.model.question import hashes_in_order, lost_round
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.model.witness import Witness, latest, of_saved
from tallyhouse.rounds.replicated import pages
from tallyhouse.transfers.blobs import Blobs, Data
from tallyhouse.transfers.store import Store, StoreDown
from tallyhouse.wire.api import DeleteJob, Forward, Forwarded
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import (
    LAST_ROUND,
    MOST_AGE_S,
    AskAgain,
    DescribeJob,
    DescribeRound,
    FindKey,
    FindShort,
    PlanTrim,
    ReadClock,
    ReadDetail,
    ReadDetails,
    ReadPage,
    ReadSeals,
    Seals,
    Submit,
    SubmitMany,
    as_resent,
    new_request,
)
from tallyhouse.wire.following import once_fed, still_to_come
from tallyhouse.wire.objects import Access

POLL_S = 20.0
IDLE_S = 0.75  # a reader that waited this long, and has as long until the next start, need not ask at once
CLOCK_READS = 3
BATCH_KEYS = 1000  # in one cancel
TURN_ITEMS = 1024  # that an async map handles before other tasks have a turn


class Job:
    """Made by `Client.job`. It is bound to the job's id, so it never follows a later job of the same name."""

    def __init__(self, connection: Connection, info: JobInfo, named: Named, pacer: Pacer) -> None:
        self.name: str = info.name
        self.id: int = info.id
        self.spec: JobSpec = info.spec  # as last seen; `info` refreshes it
        self._budget_seen = info.spec.budget  # by its caller, who does not see what other calls refresh
        self._shard = info.shard
        self._namings = [named]  # with one more for each update that changes the judges
        self._connection, self._caller, self._pacer = connection, Caller(info.id), pacer
        unlimited = connection.deadline(None)
        self._waiters = Waiters(self._next, self._describe, unlimited)
        self._settled = SettledWaiters(
            self.id, self.name, self._poll, partial(self._forward, deadline=unlimited)
        )
        store = Store(
            connection.nodes,
            Access(shard=info.shard, job=info.id),
            connection.deadline(connection.timeout).timeout,
        )
        self._blobs, self._blocking_blobs = Blobs(store, info.id), Blobs(store, info.id, blocks=True)
        self._stower = Stower(self._blobs)
        self._details = Details(info.id, info.name, self._forward, self._blobs)
        self._maps = Maps(connection, info.id, info.name)
        self._owner = b""  # of the inputs that it maps or enqueues: see sync.Run
        self._minds_order = False  # likewise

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
        call.input_hash, call.raw_hash = hashes = hashes_in_order(call.input)
        await self._maps.after_those_left()
        deadline = self._connection.deadline(self._connection.timeout)
        async with self._pacer.turn(self.id, deadline):
            number = await self._caller.submit(call, partial(self._forward, deadline=deadline))
        before = len(self._namings)
        return Round(self.name, number, key, hashes, self.seal, lambda: [named, *self._namings[before:]])

    async def map(
        self,
        inputs: Keyed | Rows | AsyncIterable[Pair],
        *,
        key: str | None = None,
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
        With `key`, the inputs are dicts or a DataFrame's rows, and that column has their keys.
        """
        inputs = keyed(inputs, key)
        taken = Window(window, ordered, on_conflict)
        taken.drafts = drafts_among(inputs) if replace else set()
        mapper = self._mapper(known_keys(inputs), taken, retry, replace, version, timeout, meta)

        async def due() -> AsyncIterator[Seal]:
            for item in taken.due():
                if item is None:
                    await mapper.wait()
                else:
                    assert isinstance(item.outcome, SealRecord)
                    seal = Seal(await self._whole(item.outcome, patient=True), self.spec, self._details)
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
        inputs: Keyed | Rows,
        *,
        key: str | None = None,
        retry: AskAgain = True,
        replace: bool = False,
        version: str | None = None,
        on_conflict: OnConflict | None = None,
        meta: Meta | None = None,
    ) -> int:
        """Give each (key, input) a round, as `map` would, and return their count without waiting for seals.

        They run with no driver, once the job has its floor of workers. After an error, `unsent` has the
        inputs that were taken in vain.
        """
        inputs = keyed(inputs, key)
        queue = self._enqueuer(retry, replace, version, on_conflict, meta)
        await self._maps.after_those_left()
        steps = queue.steps(inputs, known_keys(inputs), self._maps.unsent)
        with contextlib.closing(steps):
            for step in steps:
                await step
        return queue.count

    async def put(self, data: Data) -> Blob:
        """Store bytes, or the file at a `Path`, once for any number of this job's inputs."""
        blob: Blob = await self._blobs.put(data)
        return blob

    async def unsent(self) -> list[Pair]:
        """Take back the (key, input) pairs that maps took from iterators, and left without a round.

        Give them to another `map`.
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
            before = len(self._namings) - 1
            timeout = self._connection.timeout if timeout is ... else timeout
            number, left_s = await once_fed(
                partial(self._find, key), math.inf if timeout is None else timeout
            )
            if not number:
                raise (TimeoutError if timeout else NotFound)(still_to_come(self.name, key))
            seal = await self.seal(number, timeout and left_s, ordered=ordered)
            if seal.key != key_text(key):
                raise Conflict(lost_round(seal.record))
            return checked(seal, self._namings[before:])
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
        return Seal(await self._whole(records[0]), self.spec, self._details)

    async def latest_short(self) -> "Seal":
        """The seal of the latest round that has settled short. NotFound if there has been none."""
        return await self.seal(await self._forward(FindShort(job=self.id), int), ordered=False)

    async def progress(self, round: int | None = None, *, key: Key | None = None) -> Progress:
        """How far an open or queued round has got, by default the oldest. NotFound for any other."""
        if key is not None and round is not None:
            raise Invalid("give either a round's number or key=")
        number = round if key is None else await self._find(key)
        if key is not None and not number:
            raise NotFound(still_to_come(self.name, key))
        progress: Progress = await self._forward(DescribeRound(job=self.id, round=number), Progress)
        return progress

    async def _find(self, key: Key) -> int:
        number: int = await self._forward(
            FindKey(job=self.id, key=key_text(key), **self._named._asdict()), int
        )
        return number

    async def seals(
        self, after: int = 0, *, follow: bool = True, timeout: float | None = None, digest: str | None = None
    ) -> AsyncIterator["Seal"]:
        """Every seal after that round, with no gap or repeat, until the job is closed.

        Without `follow` it stops at the latest seal as of its start. `timeout` bounds the wait for each one.
        It raises Conflict once a restore or a forced recovery has lost a seal that it gave, or the one that
        `after` and `digest` name.
        """
        info = None if follow else await self._describe()
        until = info.sealed if info else None
        asked, witness = monotonic(), of_saved(after, digest)
        while records := await self._batch(after, witness, until, timeout):
            caught_up = follow and monotonic() - asked > IDLE_S
            unhurried_until = monotonic() + (self.spec.every or 0) - records[-1].elapsed - IDLE_S
            for record in records:
                yield Seal(await self._whole(record), self.spec, self._details)
            if caught_up and monotonic() < unhurried_until:
                await self._connection.company()
            after, asked, witness = records[-1].round, monotonic(), latest(records, witness)
        if info:
            warn_of_settled(info)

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

    async def table(
        self, seats: bool = False, *, after: int = 0, count: int | None = None, load: bool = False
    ) -> Any:
        """A `pyarrow.Table` with a row for each sealed round, or for each of their seats.

        It has the first `count` rounds after `after`, or all. Expired ones are left out, with a warning.
        `load` fetches the stored parts of values, in place of blobs.
        """
        check_table(after, count)
        reader = TableReader(await self._describe(), bool(seats), self._forward, self._whole, self._details)
        return await reader.read(int(after), None if count is None else int(count), load)

    async def info(self) -> JobInfo:
        """The job's definition, state and counts, as of now."""
        self._budget_seen = (info := await self._describe()).spec.budget
        return info

    async def _describe(self) -> JobInfo:
        info: JobInfo = await self._forward(DescribeJob(job=self.id), JobInfo)
        self.spec = info.spec
        return info

    async def set_input(self, input: Any) -> None:
        """Replace a periodic job's standing input, from the next round that opens."""
        await self._change(input=await self._stower.standing(encode_input(input), self._most_bytes))

    async def update(self, **settings: Unpack[Settings]) -> None:
        """Change settings, from the next round that opens."""
        spec, budget = plain(settings), None
        if spec.get("budget"):
            given = checked_amounts("the budget", spec["budget"])
            budget = partial(budgets.replaced, self._budget_seen or {}, given)
        await self._change(spec=spec, budget=budget)
        if "budget" in spec:
            self._budget_seen = given if budget else None
        if (named := self._named.after(settings)) != self._named:
            self._namings.append(named)

    async def change_budget(self, changes: Mapping[str, float | None]) -> None:
        """Set these amounts of the budget, or remove those that are None. Others stay as they are."""
        if not isinstance(changes, Mapping):
            raise Invalid("give the budget's changes as a dict, such as {'tokens': 5e6}")
        amounts = checked_amounts("the budget", {name: n for name, n in changes.items() if n is not None})
        await self._change(budget=partial(budgets.changed, {**changes, **amounts}))
        self._budget_seen = budgets.changed({**changes, **amounts}, self._budget_seen or {})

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

    async def trim(
        self,
        *,
        before: float | timedelta | None = None,
        before_round: int | None = None,
        dry_run: bool = False,
    ) -> int:
        """Expire the sealed rounds that started over `before` seconds ago, or that precede `before_round`.

        Their space is freed, and their keys would be paid for again. It returns the job's last trimmed round,
        or with `dry_run` only says what that would be.
        """
        if (before is None) == (before_round is None):
            raise Invalid("give either before= or before_round=")
        plan, seconds = (
            PlanTrim(job=self.id),
            before.total_seconds() if isinstance(before, timedelta) else before,
        )
        if seconds is not None:
            if isinstance(seconds, bool) or not isinstance(seconds, Real) or not 0 <= seconds <= MOST_AGE_S:
                raise Invalid(f"before must be an age, in seconds or as a timedelta, not {before!r:.80}")
            plan.before_s = float(seconds)
        elif isinstance(before_round, Integral) and not isinstance(before_round, bool) and before_round > 0:
            plan.before_round = min(int(before_round), LAST_ROUND)
        else:
            raise Invalid(f"before_round must be a round's number, from 1, not {before_round!r:.80}")
        if dry_run:
            return int(await self._forward(plan, int))
        return (await self._caller.trim(plan, self._in_time())).trimmed

    async def close(self) -> None:
        """Take no more inputs. Queued ones still run, so a paused job that has some raises `Conflict`."""
        await self._maps.after_those_left()
        await self._change(state="closed")

    async def delete(self) -> None:
        """Drop the job and its history, and free its name."""
        await self._connection.call(DeleteJob(name=self.name, job=self.id, shard=self._shard), None)

    @property
    def _named(self) -> Named:
        return self._namings[-1]

    @property
    def _most_bytes(self) -> int:
        return most_bytes(self.spec.fanout, self._connection.store_above)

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
        calls = MapCalls(
            self.id, self.name, self._caller, self._forward, self._connection.deadline, self._most_bytes
        )
        return Mapper(
            calls,
            window,
            Ramp(self.spec.fanout),
            options._replace(
                meta=meta_to_send(meta),
                most_bytes=self._most_bytes,
                seats_each=self.spec.seats_per_worker,
                spec=self.spec,
                minds_order=self._minds_order,
            ),
        )

    def _enqueuer(
        self,
        retry: AskAgain,
        replace: bool,
        version: str | None,
        on_conflict: OnConflict | None,
        meta: Meta | None,
    ) -> Enqueuer:
        model = self._submit_model(self._named.at(version), retry, replace, meta)
        model.owner, model.minds_order = self._owner, self._minds_order
        return Enqueuer(self.name, model, self._caller, self._in_time, on_conflict)

    def _submit_model(self, named: Named, retry: AskAgain, replace: bool, meta: Meta | None) -> Submit:
        call = Submit(job=self.id, input=b"", request=new_request(), meta=meta_to_send(meta))
        call.retry, call.replace = check_retry(retry), bool(replace)
        call.version, call.needs = named
        return call

    async def _begin_with(self, standing: bytes, start_at: float | None, is_new: bool) -> None:
        """Ends the creation of a job whose standing input is too large to come with it.

        Its creator may have died first, so any driver does this for an unused job. Only one takes effect.
        """
        try:
            stub = await self._stower.standing(standing, self._most_bytes)
            await self._change(input=stub, start_at=await self._on_clock(start_at or 0), is_first_start=True)
        except (Invalid, StoreDown):
            if is_new and not ((info := await self.info()).submitted or info.changes):
                await self.delete()
            raise

    async def _withdraw(self) -> None:
        await self._caller.withdraw(self._owner, self._in_time())

    async def _whole(self, record: SealRecord, patient: bool = False) -> SealRecord:
        """A large result is fetched only now, so that a page of seals never holds more than one."""
        if not record.is_stored_apart:
            return record
        deadline = self._connection.deadline(None) if patient else None
        stored = await self._details.of(record).pages(record.round, deadline)
        return await asyncio.to_thread(pages.with_result, record, self.spec.aggregate, stored)

    async def _batch(
        self, after: int, witness: Witness | None, until: int | None, timeout: float | None
    ) -> list[SealRecord]:
        call = ReadSeals(job=self.id, after=int(after), limit=PAGE, until=until, witness=witness)
        if until is None:
            return await self._poll(call, self._to_seal(after + 1, timeout))
        if after >= until and not witness:
            return []
        page: Seals = await self._forward(call, Seals)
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
        if isinstance(call, Submit | SubmitMany) and needs_store(call, self._most_bytes):
            deadline = deadline or self._connection.deadline(self._connection.timeout)
            send = partial(self._send, reply=reply, deadline=deadline)
            return await self._stower.submit(call, self._most_bytes, send, deadline)
        return await self._send(call, reply, deadline)

    async def _send(self, call: Forwarded, reply: Any, deadline: Deadline | None) -> Any:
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
