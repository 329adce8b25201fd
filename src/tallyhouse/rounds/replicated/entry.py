"""What a shard's log holds. The leader has already judged everything, so replicas only record."""

import sys
from typing import Annotated

from msgspec import Struct, ValidationError
from msgspec.msgpack import decode

from tallyhouse.errors import Invalid
from tallyhouse.formats.numbers import SHARD_FORMAT, check_format
from tallyhouse.formats.older import Since
from tallyhouse.formats.strict import decode_stored
from tallyhouse.model.explaining.timeline import Stall
from tallyhouse.model.job import ANY_VERSION
from tallyhouse.model.seal import SealRecord, Trail
from tallyhouse.model.slowdown import Slowdown
from tallyhouse.rounds.replicated.parts.held import ObjectCommand
from tallyhouse.rounds.replicated.records import seal_decoder
from tallyhouse.rounds.replicated.state import FrozenEarlier, Queued, SeatLog
from tallyhouse.wire.calls import ChangeJob, ConfirmUnlisted, CreateJob, Submit, TrimJob
from tallyhouse.wire.cuts import Origin
from tallyhouse.wire.history import Record
from tallyhouse.wire.mesh import SeatNote, round_key

FORMAT = SHARD_FORMAT  # the newest. Earlier formats lack last fields, which have defaults.


class Open(Struct, array_like=True):
    """Opens the job's next round, on its first queued input or else its standing one."""

    job: int
    started: float
    eligible: int
    version: str | None = ANY_VERSION  # of the workers that it will use
    is_unscheduled: bool = False  # from format 8: a periodic job's next start stays as it is


class Skip(Struct, array_like=True):
    """Moves a periodic job's schedule past starts that it missed."""

    job: int
    starts: int


class CheckedSubmit(Struct, tag=True):
    call: Submit
    checked: int  # history had no round with its key after `replaces`, when this many had settled
    opening: Open | None = None  # used if its round is the next, which saves an entry
    replaces: int = 0  # the key's latest round, if the leader found that it must be asked again
    earlier: FrozenEarlier = ()  # and those of its rounds that are worth remembering
    outdone: tuple[bytes, bytes] | None = None  # the request and the input's hash of `replaces`
    searched: int = 0  # the job's last round, when its spool was searched for the key
    may_spool: bool = False  # the disk has room for it, should memory have none
    behind: Annotated[list[int], Since(10)] = []  # the key's rounds in order, for a draft to follow


class NewKeys(Struct, tag=True):
    """Stands for a submit of each of these keys, which are distinct. It is answered with a list."""

    like: CheckedSubmit  # all that they share
    keys: list[str]
    inputs: list[bytes]
    requests: list[bytes]
    hashes: list[bytes]

    @property
    def job(self) -> int:
        return self.like.call.job


class Reuse(Struct, tag=True):
    """Gives a submit a round that its key has. It takes on the submit's owner, and if queued its version."""

    call: Submit  # without its input
    checked: int  # as in CheckedSubmit,
    latest: int  # whose `replaces` this is
    round: int
    order: list[int] = []  # of the key's rounds from now on, if this one's input becomes its current one
    binds: bool = False  # the round must still be queued, or it may have another version


class Answered(Struct, tag=True):
    """Stamps what calls name even if they change nothing. Each has a label, a request and `seen`."""

    job: int
    calls: list[tuple[bytes, bytes, int]]


class Unspool(Struct, tag=True):
    """Brings the first inputs of a job's spool back into memory: see spooling/spools.py."""

    job: int
    first: int
    inputs: list[Queued]


class Feed(Struct, tag=True):
    """Queues a follower's inputs for its source's next rounds: see following/."""

    job: int
    first: int  # of those rounds. A job that has had none passes over any that have expired.
    after: int  # the job's own last round, when its keys were looked up
    inputs: list[Queued]
    opening: Open | None = None  # as in CheckedSubmit, for a lone input


class SealWithdrawn(Struct, tag=True):
    """Settles withdrawn inputs that are still queued: see replica/withdrawn.py."""

    job: int
    seals: list[SealRecord]


class Rebind(Struct, tag=True):
    """Gives another version to the queued inputs that have one of these, and did not name it."""

    job: int
    version: str | None
    instead_of: list[str | None]


class Served(Struct, tag=True):
    """These jobs now have their floor of workers of these versions: see replica/served.py."""

    jobs: list[int]
    versions: tuple[str | None, ...]


Command = (
    CreateJob
    | CheckedSubmit
    | ChangeJob
    | Reuse
    | Answered
    | ConfirmUnlisted
    | Unspool
    | NewKeys
    | SealWithdrawn
    | Rebind
    | TrimJob
    | ObjectCommand
    | Feed
    | Served
)


class Alike(Struct, array_like=True):
    """More rounds of one seal's job, definition and version. Like it, they have every seat fresh."""

    rounds: list[int]
    elapsed: list[float]
    seals: list[bytes]  # encoded, which is all that a replica needs of most
    contributors: list[bytes]

    def records(self) -> list[SealRecord]:
        return list(map(seal_decoder.decode, self.seals))


class Entry(Struct, array_like=True):
    """Applied in the order of its fields."""

    format: int
    clock: float
    names: dict[int, str] = {}
    runs: bytes = b""  # results with their outcomes: see runs.h
    errors: dict[int, list[str]] = {}  # samples, by round
    seats: dict[int, SeatLog | bytes] = {}  # by round; format 1 has only a bit for each offered seat
    mixed: list[int] = []  # used only by format 1
    seals: list[SealRecord] = []
    contributors: list[bytes] = []  # of each seal, packed
    skips: list[Skip] = []
    opens: list[Open] = []
    commands: list[Command] = []
    outage: float = 0.0  # seconds for which the clock stood still, which only periodic schedules count
    shelved: list[int] = []  # open rounds whose inputs move to history: see inputs.py
    term: int = 0  # in a leader's first entry, which makes a cut before all else: see wire/cuts.py
    origin: Origin | None = None  # of that cut
    reviews: bool = False  # its seals' rounds may retire once late work fills them. Early format 4 lacks it.
    numbering: tuple[int, int] | None = None  # in place of `digest`, in formats 5 and 6
    notes: list[SeatNote] = []  # these three are applied before `seals`
    trails: dict[int, Trail] = {}  # news of rounds that keep their values: see trails.py
    widened: list[int] = []  # rounds that get another wave
    derived: dict[int, int] = {}  # by place in `seals`: the checksum of a result that abridging.py left out
    alike_seats: list[tuple[SeatLog | bytes, list[int]]] = []  # more of `seats`, each with its rounds
    alike: dict[int, Alike] = {}  # by place in `seals`
    digest: int | None = None  # of the leader's state before this entry: see agreement.py
    reinstated: list[Record] = []  # stored before all others: see replica/history/reinstating.py
    slowdowns: dict[int, Slowdown | None] = {}  # that have changed, by job
    past_budget: dict[int, int] = {}  # likewise, since format 10: see leading/starting/budgets.py
    stalls: list[Stall] = []  # see rounds/stall_log.py

    def all_seals(self) -> list[SealRecord]:
        return [*self.seals, *(seal for alike in self.alike.values() for seal in alike.records())]

    def sealed_keys(self) -> list[int]:
        keys = [round_key(seal.job_id, seal.round) for seal in self.seals]
        for place, alike in self.alike.items():
            keys += map(round_key(self.seals[place].job_id, 0).__add__, alike.rounds)
        return keys


class _Head(Struct, array_like=True):
    format: int


def check_shard_format(version: int) -> None:
    check_format("the shard's", version, FORMAT)


def decode_entry(data: bytes) -> Entry:
    """Before format 4, a change that was then refused could be logged with settings nested to the limit."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(2 * limit)
    try:
        entry: Entry = decode_stored(data, Entry)
    except (Invalid, ValidationError):
        check_shard_format(decode(data, type=_Head).format)  # which is the better reason, if it applies
        raise
    finally:
        sys.setrecursionlimit(limit)
    check_shard_format(entry.format)
    while entry.alike_seats:
        seats, keys = entry.alike_seats.pop()
        entry.seats |= dict.fromkeys(keys, seats)
    return entry
