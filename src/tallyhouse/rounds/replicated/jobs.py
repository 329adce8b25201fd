"""Applies clients' commands to a shard's jobs. A command that raises has changed nothing."""

import msgspec

from tallyhouse import limits
from tallyhouse.errors import Conflict, Invalid, JobClosed, NotFound, Overloaded, Unavailable
from tallyhouse.model.job import JobSpec, check_name
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.replicated.records import label_of
from tallyhouse.rounds.replicated.state import Job, Queued, short_hash
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit

CLIENTS_REMEMBERED = 32


class Jobs(dict[int, Job]):
    input_bytes = 0  # standing and queued

    def find(self, job_id: int) -> Job:
        job = self.get(job_id)
        if job is None or job.state == "deleted":
            raise NotFound("the job does not exist; it may have been deleted")
        return job

    def create(self, call: CreateJob, clock: float) -> Job:
        if call.job in self:
            job = self.find(call.job)
            if call.spec not in (job.spec, job.first_spec):
                raise Conflict(
                    f"job {job.name!r} exists with another definition: {job.spec.differences(call.spec)}"
                )
            return job
        if len(self) >= limits.JOBS:
            raise Overloaded(f"the shard holds {limits.JOBS:,} jobs; delete some, or add nodes")
        self._check_spec(call.spec, call.input)
        start = clock + _delay(call.start_in)
        self._hold(call.input or b"")
        job = Job(call.job, call.name, call.spec, call.spec, "running", call.input, start)
        job.state = "paused" if call.paused else "running"
        self[job.id] = job
        return job

    def submit(self, command: CheckedSubmit, clock: float) -> int:
        call = command.call
        job = self.find(call.job)
        if known := job.labels.get(label_of(call)):
            return repeated(call, *known)
        if job.retired > command.checked:
            raise Unavailable("the key must be looked up again")
        if job.ended:
            raise JobClosed(f"job {job.name!r} is closed")
        if call.key is not None:
            check_name("key", call.key)
        limits.check_size("the request id", len(call.request), 64)
        _check_input(job.spec, call.input)
        last = job.opened + len(job.queue)
        if call.after is not None and call.after != last:
            raise Conflict(f"job {job.name!r} is at round {last}, not {call.after}: another driver went on")
        if len(job.queue) >= limits.QUEUED_INPUTS:
            raise Overloaded(f"job {job.name!r} has {len(job.queue):,} inputs queued; wait for some rounds")
        self._hold(call.input)
        _wake(job, clock)
        job.queue.append(Queued(call.input, call.key, label_of(call)))
        job.labels[label_of(call)] = last + 1, short_hash(call.input)
        return last + 1

    def change(self, call: ChangeJob, clock: float) -> Job:
        job = self.find(call.job)
        if job.serials.get(call.client, -1) >= call.serial:
            return job
        if job.ended and (call.input is not None or call.spec or call.state in ("running", "paused")):
            raise JobClosed(f"job {job.name!r} is closed")
        limits.check_size("the client id", len(call.client), 64)
        spec = changed_spec(job.spec, call)
        standing = job.input if call.input is None else call.input
        self._check_spec(spec, standing)
        start_in = call.start_in if call.start_at is None else call.start_at - clock
        start = None if start_in is None else clock + _delay(start_in)
        self._hold(standing or b"", instead_of=job.input or b"")
        if start is not None:
            job.next_start = start
        elif spec.every and spec.every != job.spec.every:
            job.next_start = max(clock, min(job.next_start, clock + spec.every))
        else:
            _wake(job, clock)
        job.spec, job.input, job.state = spec, standing, call.state or job.state
        job.serials.pop(call.client, None)
        job.serials[call.client] = call.serial
        if len(job.serials) > CLIENTS_REMEMBERED:
            del job.serials[next(iter(job.serials))]
        if job.ended:
            self.input_bytes -= inputs_size(job)
            for queued in job.queue:
                job.labels.pop(queued.label, None)  # a restored standing input has none
            job.queue, job.input = [], None
        return job

    def _hold(self, data: bytes, instead_of: bytes = b"") -> None:
        total = self.input_bytes + len(data) - len(instead_of)
        if total > max(limits.QUEUED_BYTES, self.input_bytes):  # a restored shard may start over the limit
            raise Overloaded(f"the shard holds {self.input_bytes:,} bytes of inputs; wait for some rounds")
        self.input_bytes = total

    @staticmethod
    def _check_spec(spec: JobSpec, standing: bytes | None) -> None:
        if spec.close == "decided" and not spec.aggregate.votes:
            raise Invalid('close="decided" needs a Vote')
        if standing is not None:
            if spec.every is None:
                raise Invalid("a standing input needs `every`; submit inputs one by one instead")
            _check_input(spec, standing)


def changed_spec(spec: JobSpec, call: ChangeJob) -> JobSpec:
    if not call.spec:
        return spec
    if fixed := {"aggregate", "handler"} & call.spec.keys():
        raise Invalid(f"a job's {min(fixed)} cannot be changed; create another job")
    try:
        return msgspec.convert(msgspec.to_builtins(spec) | call.spec, JobSpec)
    except msgspec.ValidationError as error:
        raise Invalid(str(error)) from None


def repeated(call: Submit, number: int, input_hash: bytes) -> int:
    if input_hash != short_hash(call.input):
        raise Conflict(f"key {call.key!r} is round {number}, which has another input")
    return number


def inputs_size(job: Job) -> int:
    return len(job.input or b"") + sum(len(queued.input) for queued in job.queue)


def _wake(job: Job, clock: float) -> None:
    """Starts that passed while a job was paused or had no input were not missed. It keeps its phase."""
    if job.spec.every and job.next_start < clock and not (job.state == "running" and job.has_input):
        job.next_start = clock + (job.next_start - clock) % job.spec.every


def _check_input(spec: JobSpec, data: bytes) -> None:
    limits.check_size("the input", len(data), limits.INPUT_BYTES)
    limits.check_size("the input times the fan-out", len(data) * spec.fanout, limits.FANNED_INPUT_BYTES)


def _delay(start_in: float) -> float:
    if not abs(start_in) < 1e9:
        raise Invalid(f"a start {start_in} seconds from now is out of range")
    return max(0.0, start_in)
