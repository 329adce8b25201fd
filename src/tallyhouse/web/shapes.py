"""The JSON that the HTTP API takes and gives. The OpenAPI description is made from these classes."""

from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, defstruct
from msgspec.structs import fields

from tallyhouse.aggregates import Aggregate
from tallyhouse.limits import NAME_CHARS, TAGS, WAIT_S
from tallyhouse.model.export import Contribution
from tallyhouse.model.job import NO_VERSION, JobSpec
from tallyhouse.model.notes import Amounts
from tallyhouse.model.seal import ClosedBy, Status, TagSeats, Withheld
from tallyhouse.wire import api
from tallyhouse.wire.calls import LAST_ROUND, MOST_AGE_S, AskAgain, CancelledKeys

PAGE = 256


Count = Annotated[int, Meta(ge=0, le=2**32 - 1)]
Whole = Annotated[int, Meta(ge=-(2**31), le=2**32 - 1)]
Wait = Annotated[float, Meta(ge=0, le=WAIT_S, description="Seconds to wait for a seal.")]
Ordered = Annotated[
    bool, Meta(description="If false, a round that has settled need not wait for earlier ones.")
]
Delay = Annotated[float, Meta(ge=0, le=1e8, description="Seconds to a periodic job's next start.")]
Value = Annotated[Any, Meta(description="Any JSON. Bytes and arrays are tagged, as `$bytes` and `$array`.")]
Name = Annotated[str, Meta(min_length=1, max_length=NAME_CHARS)]
Version = Annotated[
    Name | None,
    Meta(
        description=f"Insist on grades from this version. `{NO_VERSION}` is that of workers that state none."
    ),
]
Tags = Annotated[tuple[Name, ...], Meta(max_length=TAGS)]
Needs = Annotated[Tags | None, Meta(description="Insist that the job has these `needs`.")]


class Strict(Struct, forbid_unknown_fields=True):
    pass


class JobPath(Strict):
    job: Annotated[str, Meta(description="The job's name, percent-encoded.")]


class RoundPath(JobPath):
    round: Annotated[int, Meta(ge=1, le=2**32 - 2)]


class KeyPath(JobPath):
    key: Annotated[str, Meta(description="The key, percent-encoded.")]


class BlobPath(JobPath):
    blob: Annotated[str, Meta(description="The blob's `id`.")]


class JobQuery(Strict):
    id: Annotated[Count, Meta(description="Insist on this job id, not a later job of that name.")] = 0


class WaitQuery(JobQuery):
    wait: Wait = 0.0
    ordered: Ordered = True


class KeyQuery(WaitQuery):
    version: Version = None


class AfterQuery(JobQuery):
    after: Annotated[Count, Meta(description="Start after this round.")] = 0


class StreamQuery(AfterQuery):
    ordered: Ordered = True


class PageQuery(AfterQuery):
    limit: Annotated[int, Meta(ge=1, le=4 * PAGE)] = PAGE
    wait: Wait = 0.0


class SealsQuery(PageQuery):
    until: Annotated[Count | None, Meta(description="Give no later round, as the job's `sealed`.")] = None


class ContributorsQuery(JobQuery):
    values: Annotated[bool, Meta(description="Add each one's value, if the job keeps them.")] = False


class ExportQuery(JobQuery):
    contributors: bool = True


class LiveQuery(Strict):
    handler: str | None = None
    version: str | None = None
    tags: list[str] = []
    detail: Annotated[bool, Meta(description="Also count by zone and node.")] = False


class NewJob(Strict):
    """All but `spec` count only when the job is created."""

    spec: JobSpec
    input: Value = UNSET
    paused: bool = False
    start_in: Delay = 0.0


SpecChange = defstruct(
    "SpecChange",
    [
        (field.name, (Whole if field.type is int else field.type) | UnsetType, UNSET)
        for field in fields(JobSpec)
        if field.name not in ("handler", "aggregate", "team", "source")
    ],
    bases=(Strict,),
)


class JobChange(Strict):
    """It counts from the next round that opens. What is left out stays as it is."""

    spec: SpecChange | None = None  # type: ignore[valid-type]
    input: Value = UNSET
    state: Literal["running", "paused", "closed"] | None = None
    start_in: Delay | None = None


class Cancel(Strict):
    """With `keys`, only the inputs that have those."""

    keys: CancelledKeys | None = None
    running: bool = False


class Trim(Strict):
    """Give one of these."""

    before: Annotated[float, Meta(ge=0, le=MOST_AGE_S, description="An age, in seconds.")] | None = None
    before_round: Annotated[int, Meta(ge=1, le=LAST_ROUND)] | None = None

    def __post_init__(self) -> None:
        if (self.before is None) == (self.before_round is None):
            raise ValueError("give either before or before_round")


class NewRound(Strict):
    """The same key gives the same round for as long as the input, the version and the needs are the same.

    With `after`, a new key is a conflict unless that is the latest round. With `retry`, a key whose round was
    short, or thin, is asked again, and with `replace` one that has another input, which needs `If-Match`.
    With `needs_workers`, no round starts while too few workers are live.
    """

    input: Value
    key: str | None = None
    after: Count | None = None
    retry: AskAgain = False
    replace: bool = False
    needs_workers: bool = False
    version: Version = None
    needs: Needs = None
    meta: Annotated[dict[str, str] | None, Meta(description="For its tasks; no part of the question.")] = None


class SourceRound(Struct):
    """The round that a following job's round is about. If it is `withheld`, no worker was asked."""

    round: int
    status: Status
    digest: str
    withheld: Withheld | None


class Seal(Struct, kw_only=True):
    """A short round's `value` is null, and what there is of it is in `unchecked_value`."""

    job: str
    round: int
    key: str | None
    status: Status
    value: Value
    unchecked_value: Value = UNSET
    fresh: int
    late: int
    quorum: int
    floor: int
    fanout: int
    waiting: Annotated[int, Meta(description="Owed seats that had no worker yet.")]
    unknown: Annotated[int, Meta(description="Owed seats whose workers the cluster could not judge.")]
    version: Annotated[str | None, Meta(description="Of its workers' handler; `*` if the job mixes them.")]
    panel: Annotated[dict[str, TagSeats], Meta(description="Each tag's seats.")] | UnsetType = UNSET
    short_tags: Annotated[list[str], Meta(description="Of a panel: under their floors.")] | UnsetType = UNSET
    closed_by: ClosedBy
    cancelled: Annotated[bool, Meta(description="Its input was withdrawn before it started.")]
    sealed_at: Annotated[float | None, Meta(description="Unix time, for people only.")]
    source: SourceRound | UnsetType = UNSET
    digest: str


class Export(Seal, kw_only=True):
    """A line for `tallyhouse verify`."""

    cluster: str
    aggregate: Aggregate
    record: bytes
    contributors: list[Contribution] | UnsetType = UNSET
    kept: bytes | UnsetType = UNSET
    input: Value = UNSET


class Loaded(Struct):
    value: Value


class Input(Struct):
    input: Value


class Submitted(Struct):
    """`seal` is null unless the round sealed within `wait`."""

    round: int
    seal: Seal | None


class Page(Struct):
    """`ended` says that the job is closed and has no round after these."""

    seals: list[Seal]
    ended: bool


class Place(Strict):
    """The `cursor` of the last reply. With none, reading starts at `after`."""

    cursor: str | None = None


class Answers(Page):
    cursor: Annotated[str, Meta(description="For the next request, to any node.")]


class JobBrief(Struct):
    """`recent` has the status and seconds of the last few rounds, oldest first.

    `recent_deadlines` are those of its last rounds. `withdrawn` counts the settled rounds that never ran.
    `is_at_rate` is true if `blocked` gives only the job's own rate.
    """

    name: str
    id: int
    state: str
    deadline: float
    sealed: int
    short: int
    partial: int
    recent: list[tuple[str, float]]
    blocked: str
    withdrawn: int
    recent_deadlines: list[float]
    skipped: int
    is_at_rate: bool
    settled: int
    spent: Amounts
    submitted: int
    opened: int
    handler: str
    needs: tuple[str, ...]
    budget: Amounts


class Overview(Struct):
    """`time` is the node's Unix time at `status`. `jobs` is null while some shard has no leader."""

    time: float
    status: api.Status
    jobs: list[JobBrief] | None


class Problem(Struct):
    """`error` is the name of the Python client's exception."""

    error: str
    message: str
