"""A job as a backup holds it: as if no round after its last seal had opened, and with its inputs apart.

A settled round stays settled. It keeps its place in the queue as a withdrawn input, which opens no round.
A spool stays as it is, and its blocks come with the history.
"""

import math
from collections.abc import Collection
from itertools import dropwhile
from operator import attrgetter

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.model.job import ANY_VERSION, JobSpec
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.notes import workers_of
from tallyhouse.rounds.replicated.spooling.blocks import block_decoder, rounds_in
from tallyhouse.rounds.replicated.stamps import Stamps
from tallyhouse.rounds.replicated.state import UNDECIDED, Job, Queued, Round, Saved, Trim
from tallyhouse.wire.history import DROP, Record
from tallyhouse.wire.mesh import round_key

_SETTLED = Queued(b"", None, b"", is_withdrawn=True)


def unsealed(machine: Machine, job: Job, first: int = 0, count: int = 1 << 32) -> list[Queued]:
    """What each round after its last seal asks, in order, or so many from that round."""
    if job.state == "deleted":
        return []
    first = max(first, job.sealed + 1)
    keys = range(round_key(job.id, first), round_key(job.id, job.opened + 1))[:count]
    opened = [_asked_by(round_) if round_ else _SETTLED for round_ in map(machine.open.get, keys)]
    place = max(0, first - job.opened - 1)
    return opened + job.queue[place : place + count - len(opened)]


def _asked_by(round_: Round) -> Queued:
    """One that a cancel has stopped is not asked again. A cancel returns once it has stopped them all."""
    if round_.stopped_with:
        return round_.asked.withdrawn
    return _marked(round_.asked, round_.spec, round_.version)


def _marked(asked: Queued, spec: JobSpec, version: str | None) -> Queued:
    if not asked.saved:
        return asked
    workers = workers_of(spec, version)
    saved = {seat: replace(each, made_by=each.made_by or workers) for seat, each in asked.saved.items()}
    return replace(asked, saved=saved)


def mark_old_states(job: Job) -> None:
    """Before format 7, a backup does not say whose they are. They go to the last known workers."""
    first, is_earlier = job.first_spec, job.last_version != UNDECIDED and not any(job.early)
    named = job.last_version if is_earlier and first.version not in (None, ANY_VERSION) else first.version
    for place, asked in enumerate(job.queue):
        known = (each for each in (asked.bound_version, job.last_version) if each != UNDECIDED)
        job.queue[place] = _marked(asked, first, named or next(known, None))


def make_backlog(job: Job) -> None:
    """No restored input starts without its workers, however it was submitted."""
    job.awaits_workers, job.was_cancelled = not job.ended, False
    spans = (*job.reopened, (job.sealed + 1, job.sealed + len(job.early)))
    job.reopened = tuple((first, last) for first, last in spans if last >= max(first, job.trimmed))
    job.queue[:] = [replace(each, is_single=False) if each.is_single else each for each in job.queue]
    if job.spool:
        job.spool.amend(slice(None), lambda terms: terms._replace(is_single=False))


def rewound(machine: Machine, job: Job) -> Job:
    """Its open rounds go back to the head of its queue, so that each key keeps its round's number."""
    queue = [each if each is _SETTLED else rewound_round(each) for each in unsealed(machine, job)]
    return with_queue(job, queue)


def with_queue(job: Job, queue: list[Queued]) -> Job:
    """As it would stand with those as all of its rounds after its last seal."""
    had_opened = max(job.had_opened, job.opened)
    job = replace(job, queue=queue, serials={}, stamps=Stamps(), opened=job.sealed, retired=job.sealed)
    job.labels, job.had_opened = {}, had_opened  # `put_back` makes the labels
    job.early_count = job.retired_place = 0
    job.trims = (Trim(job.trimmed, 0.0, 0),) if job.trims else ()  # no old worker can ask a new cluster
    return replace(job, state="running", closing=True) if job.ended and queue else job


def rewound_round(asked: Queued) -> Queued:
    """Its seats' attempts are numbered afresh, so any later save supersedes those that it has."""
    saved = asked.saved and {
        seat: Saved(each.state, made_by=each.made_by) for seat, each in asked.saved.items()
    }
    return replace(asked, input=b"", saved=saved)


def put_back(job: Job, inputs: dict[int, bytes], blocks: Collection[range] = ()) -> None:
    """Give a rewound job its inputs, by round key. Rounds that came after those were read are left out.

    `blocks` are the rounds of those in the backup. Any that have since left the spool need `take_from_block`.
    """
    count, first, last = 0, job.sealed + 1, job.sealed + len(job.queue)
    in_blocks = {n for rounds in blocks for n in range(max(rounds.start, first), min(rounds.stop, last + 1))}
    for number, asked in enumerate(job.queue, first):
        if (key := round_key(job.id, number)) not in inputs and number not in in_blocks:
            break
        asked.input = b"" if asked.is_withdrawn else inputs.get(key, b"")
        count += 1
    spooled = _in_a_row(job.spool.first, blocks) if count == len(job.queue) else 0
    submitted, is_resumed = job.submitted, job.spec.every is not None or job.following is not None
    if (count < len(job.queue) or spooled < len(job.spool)) and not is_resumed:
        job.closing = False  # the close came later still
    job.spool.keep_first(spooled)
    del job.queue[count:], job.early[count + len(job.spool) :]
    job.early_labels = {label: n for label, n in job.early_labels.items() if job.has_settled(n)}
    job.had_opened = min(job.had_opened, job.sealed + count)
    job.labels = job.labels_for(enumerate(job.queue, job.sealed + 1))
    if job.following:
        links.rewind(job, submitted)
    if job.closing and not (job.has_queued or job.is_owed_inputs):
        job.state = "closed"


def _in_a_row(first: int, blocks: Collection[range]) -> int:
    """How many rounds the blocks have, from that one up to their first gap."""
    end = first
    for rounds in sorted(blocks, key=attrgetter("start")):
        if rounds.start <= end:
            end = max(end, rounds.stop)
    return end - first


def take_from_block(machine: Machine, record: Record) -> None:
    """For the inputs that left a spool while the backup was being taken."""
    job, rounds = machine.jobs.get(records.job_of(record.key) or 0), rounds_in(record.body)
    if job and rounds and rounds.start <= job.sealed + len(job.queue):
        for place, stored in enumerate(
            block_decoder.decode(record.body).inputs, rounds.start - job.sealed - 1
        ):
            if 0 <= place < len(job.queue) and not job.queue[place].is_withdrawn:
                job.queue[place].input = stored.input


def note_key(machine: Machine, record: Record) -> None:
    """For a restored record of a key. No earlier round that is put back may take that key over.

    The job's own `early_labels` may have named a later round, which has been left out.
    """
    job, label = machine.jobs[records.job_of(record.key) or 0], records.label_in(record.key)
    if label in job.labels and (number := records.round_of(record) or 0) > job.labels[label][0]:
        job.early_labels[label] = number
        del job.labels[label]
    elif label in job.early_labels:
        job.early_labels[label] = max(job.early_labels[label], records.round_of(record) or 0)


def as_restored(machine: Machine, record: Record) -> Record | None:
    """A backup's history may go on past its jobs. What it says of later rounds is left out."""
    is_drop = record.key.startswith(DROP) and not record.drops_a_job
    subject = Record(0, record.key[len(DROP) :], b"", math.inf) if is_drop else record
    if Retention(machine).has_expired(replace(subject, seq=0), machine.clock):
        return None
    if records.is_name(record.key):
        return record
    job = machine.jobs.get(records.job_of(subject.key) or 0)
    if job is None:
        return None
    if records.is_object(record.key):
        return record
    if records.outlives_rewind(record.key):
        return record if records.number_in(record.key) <= job.submitted else None
    if records.is_block(record.key):
        rounds = rounds_in(record.body)
        return record if any(number in job.spool for number in rounds) else None
    if records.is_order(record.key):
        order = [n for n in records.order_decoder.decode(record.body) if n <= job.submitted]
        return replace(record, body=encode(order))
    if (number := records.round_of(subject)) and job.has_settled(number):
        return record
    return _stepped_back(record, job) if records.is_key(record.key) else None


def _stepped_back(record: Record, job: Job) -> Record | None:
    """A key's record from its last settled round back, whose seal then says the rest."""
    listed = sorted(records.label_decoder.decode(record.body).earlier, reverse=True)
    if not (kept := list(dropwhile(lambda each: not job.has_settled(each[0]), listed))):
        return None
    return replace(record, body=encode(records.Asked(*kept[0], earlier=kept[1:])))
