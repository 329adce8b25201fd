"""The scenario file. docs/contributing/drills.md describes each key."""

from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.config.files import parse_toml, read_text
from tallyhouse.drill.report import Report
from tallyhouse.errors import Invalid
from tallyhouse.model.job import check_name

Seconds = Annotated[float, Meta(ge=0, le=86_400)]
Period = Annotated[float, Meta(ge=0.01, le=86_400)]
Delay = Annotated[float, Meta(ge=0, le=1000)]
Share = Annotated[float, Meta(ge=0, le=1)]
SomeShare = Annotated[float, Meta(ge=1e-6, le=1)]
Factor = Annotated[float, Meta(gt=0, le=1e6)]
Count = Annotated[int, Meta(ge=0, le=10_000_000)]
Fanout = Annotated[int, Meta(ge=1, le=limits.FANOUT)]
Size = Annotated[int, Meta(ge=1, le=limits.VALUE_BYTES - 64)]
Pick = Literal["random", "zone", "fastest", "machine"]


class Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Cluster(Table, frozen=True):
    replicas: Literal[3, 5] = 3
    round_trip_ms: Delay = 0  # added between any two nodes
    sync_ms: Delay = 0  # added to each write of a log

    @property
    def names(self) -> list[str]:
        return list("abcde"[: self.replicas])


class WorkTime(Table, frozen=True):
    median: Annotated[float, Meta(ge=0, le=1e8)]
    p99: Annotated[float, Meta(ge=0, le=1e8)]

    def __post_init__(self) -> None:
        if self.p99 < self.median or self.median == 0 < self.p99:
            raise ValueError("p99 must be at least the median, which may be 0 only if p99 is")


class Slow(Table, frozen=True):
    fraction: Share
    factor: Factor


class Pool(Table, frozen=True):
    count: Count
    work_ms: WorkTime
    tags: tuple[str, ...] = ()
    zones: Annotated[int, Meta(ge=1, le=1000)] = 1
    slots: Annotated[int, Meta(ge=1, le=limits.SLOTS)] = limits.SLOTS
    slow: Slow = Slow(fraction=0, factor=1)
    lifetime_s: Annotated[float, Meta(ge=0, le=1e9)] = 0
    error_rate: Share = 0
    resend_rate: Share = 0

    def __post_init__(self) -> None:
        for tag in self.tags:
            check_name("each of tags", tag)


class Zipf(Table, frozen=True):
    zipf: Annotated[float, Meta(ge=0, le=16)]
    min: Fanout
    max: Fanout

    def __post_init__(self) -> None:
        if self.min > self.max:
            raise ValueError("min is above max")


class JobKind(Table, frozen=True):
    count: Count
    fanout: Fanout | Zipf
    every_s: Seconds
    deadline_s: Period
    needs: tuple[str, ...] = ()
    phase: Literal["spread", "aligned"] = "spread"
    quorum: SomeShare = 0.9
    floor: SomeShare = 0.5
    aggregate: Literal["sum", "stats", "histogram", "vote", "top_k", "collect", "vector_mean"] = "stats"
    input_bytes: Annotated[int, Meta(ge=0, le=limits.INPUT_BYTES - 64)] = 64
    value_bytes: Size = 8
    late: Literal["auto", "carry", "refuse"] = "auto"
    readers: Annotated[int, Meta(ge=0, le=10_000)] = 1

    def __post_init__(self) -> None:
        for tag in self.needs:
            check_name("each of needs", tag)
        if self.every_s and self.every_s < max(0.01, self.deadline_s / limits.OPEN_ROUNDS):
            raise ValueError(f"every_s must be 0, or at least 0.01 and deadline_s / {limits.OPEN_ROUNDS}")
        if self.aggregate == "vector_mean" and self.value_bytes % 4:
            raise ValueError("value_bytes of a float32 vector must be a multiple of 4")


class Event(Table, frozen=True, kw_only=True, tag_field="do"):
    at_s: Seconds
    repeat: Annotated[int, Meta(ge=1, le=100_000)] = 1
    every_s: Seconds = 0

    def __post_init__(self) -> None:
        if self.repeat > 1 and not self.every_s:
            raise ValueError("repeat needs every_s")

    @property
    def do(self) -> str:
        return str(self.__struct_config__.tag)

    @property
    def ends_s(self) -> float:
        lasts_s: float = getattr(self, "for_s", getattr(self, "over_s", 0))
        return self.at_s + lasts_s


class KillWorkers(Event, frozen=True, tag="kill_workers"):
    fraction: Share
    over_s: Seconds = 0
    pick: Pick = "random"
    how: Literal["silent", "reset", "drain"] = "silent"


class AddWorkers(Event, frozen=True, tag="add_workers"):
    count: Count
    over_s: Seconds = 0
    pool: Count = 0


class WorkerSpell(Event, frozen=True):
    """Something that happens to some workers for a time."""

    fraction: Share
    for_s: Seconds
    pick: Pick = "random"


class PauseWorkers(WorkerSpell, frozen=True, tag="pause_workers"):
    pass


class MuteHeartbeats(WorkerSpell, frozen=True, tag="mute_heartbeats"):
    pass


class PartitionWorkers(WorkerSpell, frozen=True, tag="partition_workers"):
    pass


class SlowWorkers(WorkerSpell, frozen=True, kw_only=True, tag="slow_workers"):
    factor: Factor


class NodeEvent(Event, frozen=True):
    target: str
    for_s: Seconds


class RestartNode(NodeEvent, frozen=True, tag="restart_node"):
    """SIGTERM, then a start as soon as it has exited. `target` is a name or "each", and `for_s` one turn."""


class NodeFault(NodeEvent, frozen=True):
    target: Literal["leader", "follower", "majority", "all", "gateway"]


class KillNode(NodeFault, frozen=True, tag="kill_node"):
    disk: Literal["kept", "empty", "old"] = "kept"


class PauseNode(NodeFault, frozen=True, tag="pause_node"):
    pass


class IsolateNode(NodeFault, frozen=True, tag="isolate_node"):
    one_way: bool = False


class StarveNode(NodeFault, frozen=True, kw_only=True, tag="starve_node"):
    """Its processes run for only the first `share` of each period."""

    share: SomeShare
    period_s: Period = 0.1


class RelayEvent(Event, frozen=True):
    fraction: Share
    for_s: Seconds


class KillRelays(RelayEvent, frozen=True, tag="kill_relays"):
    pass


class PauseRelays(RelayEvent, frozen=True, tag="pause_relays"):
    pass


class StallReaders(Event, frozen=True, tag="stall_readers"):
    fraction: Share
    for_s: Seconds


class ReplaceJobs(Event, frozen=True, tag="replace_jobs"):
    fraction: Share
    over_s: Seconds = 0


class PauseJobs(Event, frozen=True, tag="pause_jobs"):
    fraction: Share
    kind: Count = 0


AnyEvent = (
    KillWorkers | AddWorkers | PauseWorkers | MuteHeartbeats | PartitionWorkers | SlowWorkers
    | KillNode | PauseNode | IsolateNode | RestartNode | StarveNode | KillRelays | PauseRelays
    | StallReaders | ReplaceJobs | PauseJobs
)  # fmt: skip


class Bound(Table, frozen=True):
    min: float | None = None
    max: float | None = None

    def holds(self, figure: float | None) -> bool:
        """A figure that could not be measured meets no bound."""
        if figure is None:
            return False
        return (self.min is None or figure >= self.min) and (self.max is None or figure <= self.max)


class Scenario(Table, frozen=True):
    duration_s: Period
    workers: list[Pool]
    jobs: list[JobKind]
    seed: Annotated[int, Meta(ge=0)] = 0
    warmup_s: Seconds = 0
    cluster: Cluster = Cluster()
    events: list[AnyEvent] = []
    expect: dict[str, Bound] = {}

    def is_timed(self, moment: Any) -> Any:
        """Whether a moment, or each of a column of them, is in the timed part."""
        return (moment >= 0) & (moment < self.duration_s)

    def timeline(self) -> list[AnyEvent]:
        """Every happening of every event, in order."""
        happenings = [
            replace(event, at_s=event.at_s + turn * event.every_s, repeat=1)
            for listed in self.events
            for event in self.turns(listed)
            for turn in range(event.repeat)
        ]
        return sorted(happenings, key=lambda event: event.at_s)

    def turns(self, event: AnyEvent) -> list[AnyEvent]:
        """A restart of each node is one event for each."""
        if not isinstance(event, RestartNode) or event.target != "each":
            return [event]
        names = enumerate(self.cluster.names)
        return [replace(event, target=name, at_s=event.at_s + turn * event.for_s) for turn, name in names]

    @property
    def starves_a_node(self) -> bool:
        return any(isinstance(event, StarveNode) for event in self.events)

    def node_events(self) -> list[NodeEvent]:
        return [event for event in self.timeline() if isinstance(event, NodeEvent)]


def load(path: Path) -> Scenario:
    text = read_text(path)
    try:
        return parse(text)
    except Invalid as error:
        raise Invalid(f"{path}: {error}") from None


def parse(text: str) -> Scenario:
    try:
        data = parse_toml(text)
        _check_bounds(data.get("expect"))
        scenario = msgspec.convert(data, Scenario)
    except msgspec.ValidationError as error:
        raise Invalid(
            str(error).replace("`$.", "`").replace("Object contains unknown field", "unknown key")
        ) from None
    for index, event in enumerate(scenario.events):
        _check_event(scenario, event, f"events[{index}]")
    _check_disks(scenario)
    scarce = any(pool.slots < limits.SLOTS for pool in scenario.workers)
    if scarce and not all(kind.every_s for kind in scenario.jobs):
        raise Invalid(
            "`slots` needs every job to have an every_s, or the drill cannot know when rounds start"
        )
    return scenario


def _check_bounds(expect: object) -> None:
    for name, table in expect.items() if isinstance(expect, dict) else ():
        if name not in Report.__struct_fields__:
            raise Invalid(f"unknown key `{name}` - at `expect`: the report has no such figure")
        try:
            bound = msgspec.convert(table, Bound)
        except msgspec.ValidationError as error:
            raise Invalid(f"`expect.{name}`: {error}") from None
        if bound.min is None and bound.max is None:
            raise Invalid(f"`expect.{name}` needs min, max or both")


def _check_event(scenario: Scenario, event: AnyEvent, where: str) -> None:
    if scenario.turns(event)[-1].at_s + (event.repeat - 1) * event.every_s > scenario.duration_s:
        raise Invalid(f"`{where}`: at_s, with any repeat, is past duration_s")
    if isinstance(event, AddWorkers) and event.pool >= len(scenario.workers):
        raise Invalid(
            f"`{where}.pool` is {event.pool}, but pools count from 0 and there are {len(scenario.workers)}"
        )
    if isinstance(event, PauseJobs) and event.kind >= len(scenario.jobs):
        raise Invalid(
            f"`{where}.kind` is {event.kind}, but kinds count from 0 and there are {len(scenario.jobs)}"
        )
    if isinstance(event, RestartNode) and event.target not in ("each", *scenario.cluster.names):
        raise Invalid(f"`{where}.target` must be each, or one of {', '.join(scenario.cluster.names)}")
    if isinstance(event, KillNode) and event.target == "gateway" and event.disk != "kept":
        raise Invalid(f"`{where}.disk` must be kept, since a gateway has no disk")


def _check_disks(scenario: Scenario) -> None:
    majority = scenario.cluster.replicas // 2 + 1
    damage = [
        event for event in scenario.node_events() if isinstance(event, KillNode) and event.disk != "kept"
    ]
    for event in damage:
        at_once = [other for other in damage if other.at_s <= event.at_s <= other.at_s + other.for_s]
        if event.target in ("majority", "all") or len(at_once) >= majority:
            raise Invalid(
                f"`disk` at {event.at_s:g} s damages a majority of disks at once, which is outside promise 7"
            )


def scaled(scenario: Scenario, share: float) -> Scenario:
    """The same scenario with a share of its workers and jobs, and of the bounds that count results."""

    def some(count: int) -> int:
        return max(round(count * share), min(count, 1))

    def bound(name: str, old: Bound) -> Bound:
        if name not in ("results_per_s", "late_flood_max"):
            return old
        return Bound(min=old.min and old.min * share, max=old.max and old.max * share)

    return replace(
        scenario,
        workers=[replace(pool, count=some(pool.count)) for pool in scenario.workers],
        jobs=[replace(kind, count=some(kind.count)) for kind in scenario.jobs],
        events=[
            replace(event, count=some(event.count)) if isinstance(event, AddWorkers) else event
            for event in scenario.events
        ],
        expect={name: bound(name, old) for name, old in scenario.expect.items()},
    )
