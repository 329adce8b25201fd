"""The blocking client. Each method runs its namesake in `session` or `job`, which documents it."""

import contextlib
import os
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from copy import copy
from datetime import timedelta
from types import EllipsisType
from typing import Any, Self, Unpack

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from tallyhouse.blobs import Blob
from tallyhouse.client import job as aio_job
from tallyhouse.client import rounds as aio_rounds
from tallyhouse.client import session
from tallyhouse.client.background import Background
from tallyhouse.client.definition import Definition, Settings
from tallyhouse.client.items import Key, OnConflict
from tallyhouse.client.keyed_rows import Rows, keyed
from tallyhouse.client.mapping import Mapper
from tallyhouse.client.seal import BaseSeal
from tallyhouse.client.tables import warn_of_settled
from tallyhouse.client.window import Keyed, Pair, Window, drafts_among, known_keys
from tallyhouse.config.profile import ProfileSource
from tallyhouse.errors import Invalid
from tallyhouse.model.audit import AuditEvent
from tallyhouse.model.contributors import Contributor
from tallyhouse.model.disk_usage import DiskUsage
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.explaining.seats import Seat
from tallyhouse.model.explaining.timeline import Timeline
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.model.notes import Meta
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.model.view import View
from tallyhouse.model.witness import latest, of_saved
from tallyhouse.transfers.blobs import Data
from tallyhouse.transfers.store import Nodes
from tallyhouse.wire.api import (
    AUDIT_EVENTS,
    Capacity,
    Live,
    ReplaceAfter,
    Status,
    TeamMaxBytes,
    ViewChange,
    change_view,
)
from tallyhouse.wire.calls import AskAgain, Call


def connect(
    profile: ProfileSource = None,
    *,
    node: str | None = None,
    timeout: float | None = session.TIMEOUT_S,
    store_above: int | None = None,
) -> "Client":
    """A client, which threads may share.

    `node` talks to that node alone. A call is retried for `timeout` seconds, and then raises TimeoutError.
    """
    return Client(session.connect(profile, node=node, timeout=timeout, store_above=store_above))


class Client:
    def __init__(self, client: session.Client) -> None:
        self._client, self._loop = client, Background(client._leave_maps)
        try:
            self._loop.run(client.__aenter__())
        except BaseException:
            self.close()
            raise
        self.cluster = client.cluster

    @property
    def _nodes(self) -> Nodes:
        """For calls about the store. They follow the cluster's own."""
        return self._client._connected.nodes

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Drop the connections. Jobs go on."""
        self._loop.stop()

    def job(
        self,
        name: str,
        *,
        input: Any = None,
        paused: bool = False,
        start_at: float | None = None,
        **definition: Unpack[Definition],
    ) -> "Job":
        """Create the job, or attach to it. Conflict if it has another definition; with none, only attach."""
        job = self._client.job(name, input=input, paused=paused, start_at=start_at, **definition)
        return Job(self._loop.run(job), self._loop)

    def jobs(self) -> list[JobInfo]:
        return self._loop.run(self._client.jobs())

    def live(
        self, *, handler: str | None = None, version: str | None = None, tags: Sequence[str] = ()
    ) -> Live:
        return self._loop.run(self._client.live(handler=handler, version=version, tags=tags))

    def capacity(self, *, handler: str | None = None, tags: Sequence[str] = ()) -> Capacity:
        return self._loop.run(self._client.capacity(handler=handler, tags=tags))

    def wait_for_workers(
        self,
        count: int,
        *,
        handler: str | None = None,
        version: str | None = None,
        tags: Sequence[str] = (),
        timeout: float | None = None,
    ) -> Live:
        return self._loop.run(
            self._client.wait_for_workers(count, handler=handler, version=version, tags=tags, timeout=timeout)
        )

    def status(self) -> Status:
        return self._loop.run(self._client.status())

    def audit(self, *, job: str | None = None, limit: int = AUDIT_EVENTS) -> list[AuditEvent]:
        return self._loop.run(self._client.audit(job=job, limit=limit))

    def du(self) -> DiskUsage:
        return self._loop.run(self._client.du())

    def set_cluster(
        self, *, replace_after: ReplaceAfter = UNSET, team_max_bytes: TeamMaxBytes = UNSET
    ) -> None:
        self._loop.run(self._client.set_cluster(replace_after=replace_after, team_max_bytes=team_max_bytes))

    def _change_view(self, change: ViewChange) -> View:
        return self._loop.run(change_view(self._client.call, change))

    def call(self, call: Call, reply: Any) -> Any:
        return self._loop.run(self._client.call(call, reply))


class Job:
    _on_closed: OnConflict | None = None  # see Window

    def __init__(self, job: aio_job.Job, loop: Background) -> None:
        self.name, self.id = job.name, job.id
        self._job, self._loop = job, loop

    def __repr__(self) -> str:
        return repr(self._job)

    @property
    def spec(self) -> JobSpec:
        return self._job.spec

    def submit(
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
        """Start a round, or find the one that has this key, input, version and needs."""
        submit = self._job.submit(
            input, key=key, after=after, retry=retry, replace=replace, version=version, meta=meta
        )
        return Round(self._loop.run(submit), self._job, self._loop)

    def map(
        self,
        inputs: Keyed | Rows,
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
    ) -> Iterator["Seal"]:
        """One version's seal for each (key, input). It reads `inputs` lazily, on this thread."""
        inputs = keyed(inputs, key)
        taken = Window(window, ordered, on_conflict)
        taken.drafts = drafts_among(inputs) if replace else set()
        taken.on_closed = self._on_closed
        mapper = self._job._mapper(self._keys_of(inputs), taken, retry, replace, version, timeout, meta)

        def due() -> Iterator[Seal]:
            for item in taken.due():
                if item is None:
                    self._before_waiting()
                    self._loop.run(mapper.wait())
                else:
                    assert isinstance(item.outcome, SealRecord)
                    seal = self._whole(item.outcome, patient=True)
                    seal.key, seal.reused = item.given_key, item.reused
                    yield seal

        self._loop.call(self._job._maps.start, mapper)
        try:
            for item in taken.read(inputs):
                if mapper.add(item):
                    self._loop.call(Mapper.nudge, mapper)
                yield from due()
            taken.has_ended = True
            yield from due()
        finally:
            taken.keep_in_hand()
            with contextlib.suppress(Invalid):  # the client is closed, which has left its maps
                self._loop.call(Mapper.abandon, mapper)
            self._loop.run_if_able(mapper.leave())

    def enqueue(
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
        """Give each (key, input) a round, as `map` would, and return their count. It waits for no seal."""
        inputs = keyed(inputs, key)
        queue, maps = self._job._enqueuer(retry, replace, version, on_conflict, meta), self._job._maps
        self._loop.run(maps.after_those_left())
        with contextlib.closing(queue.steps(inputs, self._keys_of(inputs), maps.unsent)) as steps:
            for step in steps:
                self._loop.run(step)
        return queue.count

    def _keys_of(self, inputs: Keyed) -> list[str]:
        return known_keys(inputs)

    def _before_waiting(self) -> None:
        pass

    def put(self, data: Data) -> Blob:
        blob: Blob = self._job._blocking_blobs.put(data)
        return blob

    def unsent(self) -> list[Pair]:
        return self._job._maps.take_unsent()

    def seal(
        self,
        round: int | None = None,
        timeout: float | EllipsisType | None = ...,
        *,
        key: Key | None = None,
        ordered: bool = True,
    ) -> "Seal":
        return self._seal_from(self._job.seal(round, timeout, key=key, ordered=ordered))

    def _seal_from(self, call: Coroutine[Any, Any, aio_rounds.Seal]) -> "Seal":
        return Seal(self._loop.run(call).record, self._job, self._loop)

    def latest_short(self) -> "Seal":
        return self._seal_from(self._job.latest_short())

    def progress(self, round: int | None = None, *, key: Key | None = None) -> Progress:
        return self._loop.run(self._job.progress(round, key=key))

    def seals(
        self, after: int = 0, *, follow: bool = True, timeout: float | None = None, digest: str | None = None
    ) -> Iterator["Seal"]:
        """Every seal after that round, with no gap or repeat, until the job is closed."""
        info = None if follow else self._loop.run(self._job._describe())
        until, witness = info.sealed if info else None, of_saved(after, digest)
        while records := self._loop.run(self._job._batch(after, witness, until, timeout)):
            for record in records:
                yield self._whole(record)
            after, witness = records[-1].round, latest(records, witness)
        if info:
            warn_of_settled(info)

    def _whole(self, record: SealRecord, patient: bool = False) -> "Seal":
        """Only a result that is stored apart takes a trip to the loop."""
        if record.is_stored_apart:
            record = self._loop.run(self._job._whole(record, patient))
        return Seal(record, self._job, self._loop)

    def detail(self, round: int, *, names: bool = True, values: bool = False) -> Detail:
        return self._loop.run(self._job.detail(round, names=names, values=values))

    def details(self, rounds: Iterable[int], *, values: bool = True) -> list[Detail | None]:
        return self._loop.run(self._job.details(list(rounds), values=values))

    def _inputs(self, rounds: Iterable[int]) -> list[bytes | None]:
        return self._loop.run(self._job._details.inputs(list(rounds)))

    def contributors(self, rounds: Iterable[int]) -> list[list[Contributor] | None]:
        return self._loop.run(self._job.contributors(list(rounds)))

    def table(
        self, seats: bool = False, *, after: int = 0, count: int | None = None, load: bool = False
    ) -> Any:
        """A `pyarrow.Table` with a row for each sealed round, or for each of their seats."""
        return self._loop.run(self._job.table(seats, after=after, count=count, load=load))

    def info(self) -> JobInfo:
        return self._loop.run(self._job.info())

    def set_input(self, input: Any) -> None:
        self._loop.run(self._job.set_input(input))

    def update(self, **settings: Unpack[Settings]) -> None:
        self._loop.run(self._job.update(**settings))

    def change_budget(self, changes: Mapping[str, float | None]) -> None:
        self._loop.run(self._job.change_budget(changes))

    def pause(self) -> None:
        self._loop.run(self._job.pause())

    def resume(self, *, start_at: float | None = None) -> None:
        self._loop.run(self._job.resume(start_at=start_at))

    def cancel(self, keys: Iterable[Key] | None = None, *, running: bool = False) -> None:
        keys = keys if keys is None or isinstance(keys, str | int) else list(keys)
        self._loop.run(self._job.cancel(keys, running=running))

    def trim(
        self,
        *,
        before: float | timedelta | None = None,
        before_round: int | None = None,
        dry_run: bool = False,
    ) -> int:
        return self._loop.run(self._job.trim(before=before, before_round=before_round, dry_run=dry_run))

    def close(self) -> None:
        self._loop.run(self._job.close())

    def delete(self) -> None:
        self._loop.run(self._job.delete())


class Run(Job):
    """For one run of `tallyhouse submit`. The job knows which queued inputs only it was given."""

    def __init__(
        self,
        job: Job,
        keys: list[str],
        before_waiting: Callable[[], None],
        minds_order: bool = False,
        on_closed: OnConflict | None = None,
    ) -> None:
        """`keys` are some of its file's, which can be read again. For `minds_order`, see `Submit`."""
        super().__init__(copy(job._job), job._loop)
        self._job._owner, self.keys, self._on_wait = os.urandom(16), keys, before_waiting
        self._job._minds_order, self._on_closed = minds_order, on_closed

    def _keys_of(self, inputs: Keyed) -> list[str]:
        return self.keys

    def _before_waiting(self) -> None:
        self._on_wait()

    def count_known(self, pairs: list[Pair], version: str | None) -> int:
        """How many have a round already. It starts none."""
        return self._loop.run(self._job._enqueuer(False, False, version, None, None).count_known(pairs))

    def withdraw(self) -> None:
        """Those inputs, and any that are still on their way. Its `map` must have been closed."""
        self._loop.run(self._job._withdraw())


class Round:
    def __init__(self, round: aio_rounds.Round, job: aio_job.Job, loop: Background) -> None:
        self.round, self.key = round.round, round.key
        self._round, self._job, self._loop = round, job, loop

    def __repr__(self) -> str:
        return repr(self._round)

    def result(self, timeout: float | None = None, *, ordered: bool = True) -> "Seal":
        seal = self._loop.run(self._round.result(timeout, ordered=ordered))
        return Seal(seal.record, self._job, self._loop)


class Seal(BaseSeal):
    def __init__(self, record: SealRecord, job: aio_job.Job, loop: Background) -> None:
        super().__init__(record, job.spec, job._blocking_blobs)
        self._job, self._loop = job, loop

    @property
    def _seal(self) -> aio_rounds.Seal:
        return aio_rounds.Seal(self.record, self._job.spec, self._job._details, self._blobs)

    def contributors(self) -> list[Contributor]:
        return self._loop.run(self._seal.contributors())

    def values(self) -> list[Any]:
        return self._loop.run(self._seal.values())

    def input(self) -> Any:
        return self._loop.run(self._seal.input())

    def seats(self) -> list[Seat]:
        return self._loop.run(self._seal.seats())

    def timeline(self) -> Timeline:
        return self._loop.run(self._seal.timeline())

    def rows(self) -> NDArray[np.void]:
        return self._loop.run(self._seal.rows())
