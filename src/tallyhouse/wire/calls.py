"""Calls that a replica answers. Each docstring names the reply. All are safe to repeat.

A copy of a call may arrive at any later time. rounds/replicated/stamps.py says how `seen` makes it harmless.
"""

import os
import time
from typing import Annotated, Any, Generic, Literal, TypeVar

from msgspec import Meta, Struct
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.consensus.service import MemberStatus
from tallyhouse.errors import TallyhouseError, by_name
from tallyhouse.formats.numbers import UNKNOWN_FORMATS, Formats, Release
from tallyhouse.formats.older import KeysOf, Since
from tallyhouse.histograms import Durations
from tallyhouse.model.audit import Author
from tallyhouse.model.job import UNDECIDED, JobInfo, JobSpec
from tallyhouse.model.notes import meta_bytes
from tallyhouse.model.question import HASH_BYTES, ORDER_BYTES
from tallyhouse.model.seal import SealRecord, SourceRound
from tallyhouse.model.seal_totals import SealTotals
from tallyhouse.model.teams import Viewer
from tallyhouse.model.witness import Witness

BATCH_INPUTS = 2048  # of one job, in one call or one log entry
BATCH_BYTES = limits.MIB  # of those inputs, unless there is only one
REQUEST_BYTES = 20
LAST_ROUND = 2**32 - 1
MOST_AGE_S = 1e9  # under today's Unix time, which is no age

Owner = Annotated[bytes, Meta(max_length=16)]  # random, for a run that may withdraw its own inputs
T = TypeVar("T")
AskAgain = bool | Literal["thin"]
CancelledKeys = Annotated[list[str], Meta(max_length=limits.QUEUED_INPUTS)]


class Call(Struct, tag=True, kw_only=True, forbid_unknown_fields=True):
    pass


class JobCall(Call, kw_only=True):
    job: int  # the id that the catalog gave it


class CreateJob(JobCall, kw_only=True):
    """JobInfo. Conflict if the job exists and the spec is neither its first nor its current one."""

    name: str
    spec: JobSpec
    input: bytes | None = None  # the standing input
    start_in: float = 0.0  # seconds to a periodic job's first start
    paused: bool = False
    author: Author | None = None


class Insisting(JobCall, kw_only=True):
    """A call that may name its judges. It is a Conflict if the job has others."""

    version: str | None = UNDECIDED  # for a job that names none, it chooses the workers
    needs: Annotated[tuple[str, ...], Meta(max_length=limits.TAGS)] | None = None
    is_chosen: bool = False  # for a run that named none, so a grade of an unknown version will do too


InputHash = Annotated[bytes, Meta(max_length=HASH_BYTES + ORDER_BYTES)]


class Submit(Insisting, kw_only=True, omit_defaults=True, gc=False):
    """int: the round's number. A key that has a round for the same question gives that round.

    The question is the input, the version and the needs. If only the input differs, it is a Conflict.
    """

    input: bytes
    request: bytes  # unique, and the same in each retry
    key: str | None = None
    after: int | None = None  # for a new key: Conflict unless this is the job's highest round so far
    retry: AskAgain = False  # ask again if that round was short or thin,
    instead_of: int = 0  # or if it is this one
    only_finds: bool = False  # NotFound instead of a new round
    replace: bool = False  # ask again instead of a Conflict
    needs_workers: bool = False  # Overloaded instead of a new round, while too few are live for the floor
    input_hash: InputHash = b""  # if not given, every replica computes it
    raw_hash: Annotated[bytes, Meta(max_length=HASH_BYTES)] = b""  # see model.question.hashes_of_input
    seen: int | None = None  # from ReadCount. Stale if its key has been changed since.
    seen_round: int | None = None  # with `seen`, the state that an HTTP request names: see stamps.py
    resent: bool = False  # another copy may have arrived, or may yet
    owner: Owner = b""
    meta: dict[str, str] | None = None  # for a new round's tasks, and no part of the question
    withdraws: bool = False  # a new round's input, in the entry that queues it, as its run is out of time
    is_backlog: bool = False  # its input stays queued until its floor of workers is live
    favours: str = ""  # these three are only in logs of formats 7 to 9: see versions/unchosen.py
    follows: int = 0
    insists: bool = False
    source: SourceRound | None = (
        None  # only a leader gives it, with the seal that it adds to a follower's input
    )
    minds_order: Annotated[bool, Since(10)] = False  # another order of its dicts' keys needs no `replace`
    is_draft: Annotated[bool, Since(10)] = False  # with `replace`: its run has a later input for the key

    @property
    def shared_bytes(self) -> int:
        """Of the texts that each submit of a run repeats, beside its key and input."""
        return meta_bytes(self.meta) + len("".join([self.version or "", *(self.needs or ())]).encode())


class SubmitMany(Insisting, kw_only=True):
    """Taken. Each is answered as it would be alone, in order. With none, it only asks for the job's news.

    The judges that the batch itself names are those of its news.
    """

    submits: Annotated[list[Submit], Meta(max_length=BATCH_INPUTS)]
    awaited: list[int] = []  # rounds, by a run that has stopped its own: see `Taken.going_on`

    def __post_init__(self) -> None:
        if any(submit.job != self.job for submit in self.submits):
            raise ValueError("a batch must hold one job's submits")


class Refusal(Struct, array_like=True):
    error: str  # the name of its class
    message: str

    @classmethod
    def of(cls, error: TallyhouseError) -> "Refusal":
        return cls(type(error).__name__, str(error))

    def as_error(self) -> TallyhouseError:
        return by_name(self.error)(self.message)


class Taken(Struct, array_like=True):
    answers: list[int | Refusal]
    opened: int
    sealed: int
    submitted: int  # the job's highest round so far
    lacks_workers: str  # how the job's live workers fall short of its floor, or ""
    slowdown: str = ""  # how its tasks' trouble holds it back
    settled: int = 0  # rounds, the sealed ones included
    held: str = ""  # why its queue does not move, if that is for workers, a version or a resume
    going_on: list[int] = []  # the `awaited` rounds that have not settled, and that no cancel has stopped
    regraded: list[int] = []  # the new rounds among `answers` whose inputs have a grade, which may be fuller


class FindKey(Insisting, kw_only=True):
    """int: the round of the key's current input by the job's present judges, sealed or not.

    NotFound if it has no round, or only other judges' grades. That is a Conflict if the call names its own.
    A following job answers 0 while that round is still to come from its source.
    """

    key: str


class ChooseVersion(Insisting, kw_only=True):
    """Chosen, for a run. Conflict if it would be a guess: see leading/starting/versions.py.

    Inputs that earlier runs left queued for a version that is no longer served, unnamed, move to this one.
    """

    keys: Annotated[list[str], Meta(max_length=BATCH_INPUTS)] = []  # a sample, seldom looked up


class Chosen(Struct, array_like=True):
    version: str | None
    needs: tuple[str, ...]
    submitted: int  # the job's highest round so far
    is_firm: bool = True  # or else none is served, and it is only that of the keys' stored grades, if any
    is_the_jobs: bool = False  # the job names it

    @property
    def for_queue(self) -> str | None:
        """For inputs that outlast their driver. UNDECIDED follows the job, or is chosen as they start."""
        return self.version if self.is_firm and not self.is_the_jobs else UNDECIDED


def new_requests(count: int) -> list[bytes]:
    """Ids for the submits of one call, in order.

    A shard need not look in its history for one that sorts after all before it.
    """
    stem = time.time_ns().to_bytes(8) + os.urandom(REQUEST_BYTES - 10)
    return [stem + place.to_bytes(2) for place in range(count)]


def new_request() -> bytes:
    return new_requests(1)[0]


def stem_of(request: bytes) -> bytes:
    """What the submits of one call have in common."""
    return request[:-2] if len(request) == REQUEST_BYTES else request


def follows(request: bytes, other: bytes) -> bool:
    """Whether it has a later place in the same call."""
    return request > other and stem_of(request) == stem_of(other)


class ChangeJob(JobCall, kw_only=True):
    """JobInfo. Conflict if it closes a paused job with a queue. Deleting drops any queue, and history."""

    client: bytes = b""  # random for each client. A cancel with `until` needs none.
    serial: int = 0  # rises with each of its changes, so that a delayed retry cannot undo a later one
    name: str | None = None  # only the steward gives one, to part two jobs that a recovery left with one name
    input: bytes | None = None
    spec: Annotated[dict[str, Any], KeysOf(JobSpec)] = {}  # to change, as builtins; not aggregate or handler
    state: Literal["running", "paused", "closed", "deleted"] | None = None
    start_in: float | None = None  # seconds to the next periodic start
    start_at: float | None = None  # or its time on the shard's clock, which no delay on the way can shift
    is_first_start: bool = False  # it is ignored once the job has started, or with an `input`, has one
    cancel: bool | CancelledKeys = False  # withdraw the queued inputs, or only those with these keys,
    spares: list[int] = []  # but not these rounds, such as spooled ones whose keys only hash alike,
    until: int | None = None  # up to this round, so that a copy spares later inputs,
    owner: Owner = b""  # and only if this run alone has been given them
    running: bool = False  # and also stop such open rounds, which then settle with what they hold
    stop_in: Annotated[float, Meta(ge=0, le=1e9)] | None = None  # seconds until the owner's are all stopped
    seen: int | None = None  # from ReadCount. Stale if what it sets has been set since.
    seen_round: int | None = None  # as in Submit
    resent: bool = False  # likewise
    still_listed: bool = False  # a delete that the catalog does not know of, and so might undo with a create
    author: Author | None = None

    @property
    def settings(self) -> list[str]:
        """The names of the things that it sets."""
        start = self.start_in if self.start_at is None else self.start_at
        others = {"input": self.input, "state": self.state, "start": start}
        return [*self.spec, *(name for name, value in others.items() if value is not None)]

    @property
    def actions(self) -> list[str]:
        """For the audit log. It names settings, but holds none of a user's data."""
        changed = [*sorted(self.spec), *["input"] * (self.input is not None)]
        changed += ["start"] * (self.start_in is not None or self.start_at is not None)
        actions = [f"changed {', '.join(changed)} of"] * bool(changed) + ["cancelled"] * bool(self.cancel)
        actions += ["left a timeout with"] * (self.stop_in is not None)
        return actions + (
            [] if self.state is None else ["resumed" if self.state == "running" else self.state]
        )


def as_resent(call: Any) -> Any:
    """Any call, for an attempt after its first."""
    if isinstance(call, SubmitMany):
        return replace(call, submits=list(map(as_resent, call.submits)))
    return replace(call, resent=True) if isinstance(call, Submit | ChangeJob) else call


class PlanTrim(JobCall, kw_only=True):
    """int: the last sealed round that meets both bounds, or the last trimmed. Conflict as for TrimJob."""

    before_round: Annotated[int, Meta(ge=1, le=LAST_ROUND)] = LAST_ROUND
    before_s: Annotated[float, Meta(ge=0, le=MOST_AGE_S)] | None = None  # it started at least so long ago


class TrimJob(JobCall, kw_only=True):
    """JobInfo. Expires the rounds up to `last`. Conflict if one has not sealed, or a follower needs it."""

    last: Annotated[int, Meta(ge=0, le=LAST_ROUND)]
    author: Author | None = None


class ConfirmUnlisted(JobCall, kw_only=True):
    """None. The catalog has dropped a job that was deleted while it was `still_listed`."""


class ReadCount(JobCall, kw_only=True):
    """int: how many changes the job has had, for `seen`. It may be out of date, which is safe."""


class TakeTurn(JobCall, kw_only=True):
    """int: as ReadCount. Other clients' changes then wait for so long, or until this comes again with 0."""

    client: Annotated[bytes, Meta(min_length=1, max_length=16)]
    seconds: Annotated[float, Meta(ge=0, le=limits.WAIT_S)]
    keys: Annotated[dict[bytes, str], Meta(max_length=BATCH_INPUTS)] = {}  # by request; no other may replace


class DescribeJob(JobCall, kw_only=True):
    """JobInfo, no older than the call."""


class ConfirmJob(JobCall, kw_only=True):
    """int: the shard's epoch, from a leader that has the job. A follower asks before it answers a reader."""


class DescribeRound(JobCall, kw_only=True):
    """model.progress.Progress of an open or queued round, by default the oldest. Otherwise NotFound."""

    round: int | None = None


class FindShort(JobCall, kw_only=True):
    """int: the job's latest short round. NotFound if it has had none, and Expired if that is gone."""


class RoundRead(JobCall, kw_only=True):
    """A read by round number. It is a Conflict if the seal that it names has been lost."""

    witness: Witness | None = None


class ReadSeals(RoundRead, kw_only=True):
    """Seals: the rounds after `after`, as soon as there is one; none if `wait` seconds pass first.

    A follower answers with what it already has, or else NotLeader. Expired names the oldest round kept.
    """

    after: int
    limit: int = 256
    wait: float = 0.0  # at most limits.WAIT_S
    ordered: bool = True  # or else it gives settled rounds too, the lowest first: see wire/cursor.py
    skip: bytes = b""  # then a wire.bitmaps of those that are not wanted, counting from `after` + 1
    until: int | None = None  # the last that is wanted


class Seals(Struct, array_like=True):
    seals: list[SealRecord]
    ended: bool  # the job is closed, and has no round after these


class ReadDetail(RoundRead, kw_only=True):
    """model.seal.Detail of a settled round. A follower answers if it has the round, or else NotLeader."""

    round: int
    names: bool = True
    values: bool = False


class ReadDetails(RoundRead, kw_only=True):
    """list[Detail | None]: as ReadDetail, for the first of these rounds or more. None has expired."""

    rounds: Annotated[list[Annotated[int, Meta(ge=0, le=LAST_ROUND)]], Meta(min_length=1, max_length=256)]
    names: bool = True
    values: bool = False


class ReadInputs(RoundRead, kw_only=True):
    """list[bytes | None]: as ReadDetails, of inputs. None was not kept, or has expired."""

    rounds: Annotated[list[Annotated[int, Meta(ge=0, le=LAST_ROUND)]], Meta(min_length=1, max_length=256)]


class ReadTable(RoundRead, kw_only=True):
    """model.tables.TablePage: the first rounds after `after`. `until` is the last wanted, and has sealed."""

    after: Annotated[int, Meta(ge=0, lt=LAST_ROUND)]
    until: Annotated[int, Meta(ge=1, le=LAST_ROUND)]
    seats: bool = False
    trimmed: int = 0  # these two are as its caller saw the job. A follower that lacks either gives NotLeader.
    spent: dict[str, int | float] = {}


class ReadTimes(RoundRead, kw_only=True):
    """model.explaining.timeline.Times of a settled round, from the leader."""

    round: Annotated[int, Meta(ge=0, le=LAST_ROUND)]


class ReadPage(RoundRead, kw_only=True):
    """bytes: one page of the values of a sealed round that has them stored apart. As for ReadDetail."""

    round: int
    page: int


class ReadClock(Call, kw_only=True):
    """float: the shard's clock as the call arrives."""


class ListJobs(Call, kw_only=True):
    """Listed[JobInfo] of one shard, from its leader."""

    after: int = 0  # a job's id
    viewer: Viewer = None


class ReadSizes(Call, kw_only=True):
    """ShardSizes, from a shard's leader."""

    viewer: Viewer = None


class JobSize(Struct, array_like=True):
    name: str
    team: str
    size_bytes: int
    growth: int | None  # bytes a day


class ShardSizes(Struct, array_like=True):
    jobs: list[JobSize]
    is_partial: bool


class ReadEvents(Call, kw_only=True):
    """list[model.audit.AuditEvent] of one group, from its leader."""


class ListNames(Call, kw_only=True):
    """Listed[NamedJob] of one shard, from its leader: what the catalog would say of its jobs, or of one."""

    name: str | None = None
    after: int = 0


class Listed(Struct, Generic[T], array_like=True):
    """The first jobs with ids above the call's `after`."""

    jobs: list[T]
    last: int | None  # what to ask for `after`, next, if there may be more


class NamedJob(Struct, array_like=True):
    info: JobInfo
    first_spec: JobSpec


class ReadWaiting(Call, kw_only=True):
    """list[Waiting] of one shard, from its leader."""


class Waiting(Struct, array_like=True):
    """The seats that have no worker yet, of the jobs that need one handler and set of tags."""

    handler: str
    tags: tuple[str, ...]
    seats: int = 0
    longest: float = 0.0  # seconds for which the oldest has waited
    team: str = ""


class Recall(Call, kw_only=True):
    """bytes: a 32-bit outcome for each wire.mesh.RESULT row, whose origin must have been retired."""

    rows: bytes
    epoch: int = 0  # of the last leader that the gateway heard


class ReplicaState(Call, kw_only=True):
    """ReplicaStatus, from any replica."""

    viewer: Viewer = None  # whose jobs, open rounds and seats it counts


class ReplicaStatus(Struct, kw_only=True):
    group: int
    member: MemberStatus
    whole: bool = True  # its history has no gaps
    alarm: str = ""
    jobs: int = 0  # that are not closed
    load: float = 0.0  # seats a second that its jobs ask for
    counters: dict[str, float] = {}  # totals since the process started
    seals: dict[str, SealTotals] = {}  # likewise, by team: of the rounds that it sealed as leader
    still_listed: dict[int, str] = {}  # of a shard: some deleted jobs that the catalog has yet to hear of
    gateway_nodes: list[str] = []  # of the catalog: the nodes from which it hears a gateway
    chores_s: dict[str, float] = {}  # of the catalog: each node's latest wire.mesh.ChoreTime
    releases: dict[str, Release] = {}  # of the catalog: those of the nodes that are linked to it
    formats: Formats = UNKNOWN_FORMATS  # in force, by its log. A shard knows only its own.
    syncs: Durations | None = None  # of its log, since the process started
    commits: Durations | None = None  # of a shard: those that it made as leader
    team_bytes: dict[str, int] | None = None  # of history, from a shard's leader, if teams have a limit
    led_badly: bool = False  # it has lately been too starved to lead: see replica/starvation.py


class PassLead(Call, kw_only=True):
    """None. A leader hands over to that node, if it is soon ready. Any other replica does nothing."""

    heir: str


class ForceRecover(Call, kw_only=True):
    """None. The operator's command: go on from the replicas that can be reached."""

    gone: list[str] = []  # the nodes whose replicas the operator could not reach, and accepts the loss of
    term: int = 0  # the highest that the operator saw. A replica that has passed it does nothing.
    least_epoch: int = 0  # see consensus.ballot.least_epoch_at
    witnesses: list[str] = []  # see consensus.messages.Order
    author: str = ""  # likewise


class AbandonGaps(Call, kw_only=True):
    """bool: whether it had any. The operator's command: give up history that no peer within reach has."""

    gone: list[str] = []  # as in ForceRecover
    term: int = 0


ShardCall = (
    CreateJob
    | Submit
    | SubmitMany
    | FindKey
    | ChooseVersion
    | ChangeJob
    | ConfirmUnlisted
    | ConfirmJob
    | ReadCount
    | TakeTurn
    | DescribeJob
    | DescribeRound
    | FindShort
    | ReadSeals
    | ReadDetail
    | ReadDetails
    | ReadInputs
    | ReadTable
    | ReadTimes
    | ReadPage
    | ListJobs
    | ReadEvents
    | ListNames
    | ReadWaiting
    | Recall
    | AbandonGaps
    | ReadClock
    | PlanTrim
    | TrimJob
    | ReadSizes
)
ReplicaCall = ReplicaState | PassLead | ForceRecover
