"""A shard's jobs by id, with their open rounds and what they hold. `jobs.py` applies commands to them."""

from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator

from msgspec import Struct
from msgspec.msgpack import encode

from tallyhouse.errors import NotFound
from tallyhouse.model.audit import AuditLog
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.held_bytes import HeldBytes
from tallyhouse.rounds.replicated.inputs import HeldInputs
from tallyhouse.rounds.replicated.originals import Originals
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.wire.mesh import round_key

NO_SUCH_JOB = "the job does not exist; it may have been deleted"


class Stop(Struct, array_like=True):
    """What is left of a cancel or a delete."""

    job: int
    until: int
    refusal: int  # for the further results of the rounds that it stops
    keys: list[str] | None = None
    owner: bytes = b""
    after: int = 0  # the last round that it has been through


class JobTable(dict[int, Job]):
    def __init__(self, store: Callable[[bytes, bytes, float], None]) -> None:
        """`store` takes a record for history: its key, its body and its expiry."""
        self.store = store
        self.format = FORMAT  # of the entry that is being applied
        self.open: OrderedDict[int, Round] = OrderedDict()  # their rounds, in the order of opening
        self.originals = Originals()
        self.held = HeldInputs()
        self.held_bytes = HeldBytes()
        self.unopened_bytes = 0  # of standing and queued inputs, which is all that format 1 limits
        self.team_seats: Counter[str] = Counter()  # of the rounds in memory
        self.seats: Counter[int] = Counter()  # the same, by job
        self.unretired: Counter[int] = Counter()  # sealed rounds in memory, by job
        self.still_listed: dict[int, str] = {}  # names of deleted jobs that the catalog might make again
        self.stopped: list[int] = []  # the open rounds that the last entry's cancels and deletes stopped
        self.stops: list[Stop] = []  # those of them that have rounds left to go through
        self.followers: set[int] = set()  # the jobs that have a source, and are not deleted
        self.audit = AuditLog([])
        self.storing: set[int] = set()  # those that have stored objects in memory

    def enter(self, job: Job) -> None:
        self[job.id] = job
        self.held_bytes.redefine(None, job.spec)

    def redefine(self, job: Job, spec: JobSpec) -> None:
        self.held_bytes.redefine(job.spec, spec)
        job.spec = spec

    def find(self, job_id: int) -> Job:
        job = self.get(job_id)
        if job is None or job.state == "deleted":
            raise NotFound(NO_SUCH_JOB)
        return job

    def open_rounds(self, job: Job, until: int | None = None, after: int = 0) -> Iterator[Round]:
        """Those that settle before they are reached are left out."""
        number, last = after, job.opened if until is None else min(until, job.opened)
        while (number := job.next_unsettled(max(number, job.sealed))) <= last:
            yield self.open[round_key(job.id, number)]

    def release(self, job_id: int, asked: Queued) -> None:
        self.held.add(job_id, -self.held.cost_of_asked(asked))

    def remember(self, job: Job, request: bytes, input_hash: bytes, number: int, clock: float) -> None:
        """For a repeat of a submit that its key does not lead back to."""
        if request:
            label, until = records.request_label(request), clock + records.REQUEST_MEMORY_S
            self.store(records.label_key(job.id, label), encode((number, input_hash)), until)
            job.note_stored(label)
