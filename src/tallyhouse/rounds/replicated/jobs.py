"""Applies clients' commands to a shard's jobs. A command that raises has changed nothing.

An older format's entry is applied under the limits of its time, so that its replay refuses the same commands.
"""

import math
from collections.abc import Callable, Mapping
from itertools import chain

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.consensus.service import AstrayError
from tallyhouse.errors import Conflict, Invalid, JobClosed, Overloaded, Stale, Unavailable
from tallyhouse.model.job import DAY, UNDECIDED, JobSpec, check_name
from tallyhouse.model.notes import checked_meta
from tallyhouse.model.question import hash_of_input, have_same_content, short_hash
from tallyhouse.model.source import own_input
from tallyhouse.model.teams import listed_name
from tallyhouse.rounds.replicated import feeds, records
from tallyhouse.rounds.replicated.cancels import disowned, owners_with, stop_all, stop_chosen
from tallyhouse.rounds.replicated.entry import Answered, CheckedSubmit, Rebind, Reuse
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.inputs import FORMAT_4_RECORD_BYTES, RECORD_BYTES, HeldInputs
from tallyhouse.rounds.replicated.job_table import JobTable
from tallyhouse.rounds.replicated.keeping import raises, stretches
from tallyhouse.rounds.replicated.objects import pins
from tallyhouse.rounds.replicated.records import key_label, label_of
from tallyhouse.rounds.replicated.specs import changed_spec, check_input, check_spec, delay_of, job_fits
from tallyhouse.rounds.replicated.spooling import spools
from tallyhouse.rounds.replicated.stamps import ANY_SETTING, EVERY_INPUT, labels_of
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.rounds.replicated.versions import binding, unchosen
from tallyhouse.text import counted
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tallyhouse.wire.mesh import job_of, round_key
from tallyhouse.wire.objects import named_by

CLIENTS_REMEMBERED, FORMAT_3_CLIENTS = 1024, 32
STAMPED_KEYS = 256  # a cancel of more stamps every input
OPENS_EARLY_S = 0.5  # more than a periodic round ever opens before its start
FORMAT_1_UNOPENED_BYTES = 64 * limits.MIB
FORMAT_4_SEALED_ROUNDS, FORMAT_4_QUEUED_INPUTS = 50_000, 10_000


class Jobs(JobTable):
    def __init__(self, store: Callable[[bytes, bytes, float], None]) -> None:
        super().__init__(store)
        self.spools = spools.Spools()

    def create(self, call: CreateJob, clock: float) -> Job:
        if call.job in self or call.job in self.still_listed:
            job = self.find(call.job)
            if call.spec not in (job.spec, job.first_spec):
                raise Conflict(
                    f"job {job.name!r} exists with another definition: {job.spec.differences(call.spec)}"
                )
            return job
        if len(self) >= limits.JOBS and not job_fits(self.values(), call.spec.team, self.format):
            raise Overloaded(f"the shard holds {limits.JOBS:,} jobs; delete some, or add nodes")
        check_spec(call.spec, call.input)
        if self.format > 9 and named_by(call.input or b""):
            raise Invalid("a new job has no stored objects; create it with no input, and then set that")
        source = None if call.spec.source is None else links.find_source(self, call.spec)
        start = clock + delay_of(call.start_in)
        job = Job(call.job, call.name, call.spec, call.spec, "running", None, start)
        self.held.teams[job.id] = job.spec.team
        self._set_standing(job, call.input)
        job.state = "paused" if call.paused else "running"
        job.kept_until = 0.0 if self.format > 3 else math.inf
        job.has_chosen_start = self.format > 3 and start > clock
        job.has_old_default = self.format < 5
        if self.format > 9:
            job.graders = ()
        self.enter(job)
        if source:
            feeds.begin(self, job, source, clock)
        self.audit.record(call.author, "created", job.name, job.spec.team, job.id)
        return job

    def renew_defaults(self) -> None:
        """A stored day may have been chosen, but values that are kept too long can still be deleted."""
        for job in self.values():
            if job.has_old_default and job.spec.keep_contributors == DAY:
                self.redefine(job, replace(job.spec, keep_contributors=None))
            job.has_old_default = False

    def submit(self, command: CheckedSubmit, clock: float) -> int:
        call = command.call
        job = self.find(call.job)
        label = label_of(call)
        input_hash = short_hash(call.input) if self.format == 1 else input_hash_of(call)
        known_round, known_hash = job.labels.get(label, (0, b""))
        is_overtaken = known_round > command.replaces
        if is_overtaken and call.version == UNDECIDED and not (call.replace or call.minds_order):
            if not have_same_content(input_hash, known_hash):
                raise another_input(call, known_round)
            if known_round > job.opened:
                spools.share(job, known_round, call)
            else:
                self._share_open(job, known_round, call)
            return known_round
        self._check_lookup(job, call, command.replaces, command.checked)
        if job.spool.rows and job.spool.may_have_after(label, command.searched):
            raise look_again()
        self._check_call(job, call)
        self._check_objects(
            job, own_input(job.spec, call.input) if call.source and call.input else call.input
        )
        last = job.submitted
        if call.after not in (None, last) and not command.replaces:
            raise Conflict(f"job {job.name!r} is at round {last}, not {call.after}: another driver went on")
        cost = self.held.cost_of(call.input, label, call.meta)
        if not (is_spooled := self._must_spool(job, call, cost, command.may_spool)):
            self._hold(job, len(call.input), cost)
        _wake(job, clock, job.has_input)
        version = unchosen.join(job, call, self.format)
        queued = Queued(call.input, call.key, label, call.request, input_hash, version, command.earlier)
        queued.owners, queued.meta = (call.owner,) if call.owner else (), call.meta or None
        queued.is_single, queued.is_chosen = binding.kind_of(job, call, self.format)
        if job.following:
            queued.source = call.source
            links.note_asked_again(self, job, last + 1)
        if is_spooled:
            self.spools.add(self, job, queued, call.withdraws)
        elif call.withdraws:
            job.queue.append(self._emptied(job, queued))
            self.remember(job, call.request, input_hash, last + 1, clock)
        else:
            job.queue.append(queued)
            job.labels[label] = last + 1, input_hash
        pins.pin(job, call.input, last + 1)
        if self.format > 3 and command.replaces:
            job.stamps.stamp(label, call.request)
        if command.behind:
            self.store(records.order_key(job.id, label), encode([*command.behind, last + 1]), math.inf)
        if command.outdone:
            self.remember(job, *command.outdone, command.replaces, clock)
        return last + 1

    def reuse(self, command: Reuse, clock: float) -> int:
        call, label = command.call, label_of(command.call)
        job = self.find(call.job)
        self._check_lookup(job, call, command.latest, command.checked)
        if command.round > job.opened and not job.has_settled(command.round):
            if command.round > job.submitted or job.queued(command.round).is_withdrawn:
                raise look_again()
            spools.share(job, command.round, call)
        elif command.binds:
            raise look_again()
        else:
            self._share_open(job, command.round, call)
        if command.order:
            until = job.kept_until if all(map(job.has_settled, command.order)) else math.inf
            self.store(records.order_key(job.id, label), encode(command.order), until)
            job.stamps.stamp(label, call.request)
            self.remember(job, call.request, call.input_hash, command.round, clock)
        return command.round

    def passes_over(self, job: Job, number: int, call: Submit) -> bool:
        """A call that would ask again after a short round does not join one that a cancel has stopped."""
        round_ = self.open.get(round_key(job.id, number))
        return bool(call.retry and round_ and round_.stopped_with)

    def _share_open(self, job: Job, number: int, call: Submit) -> None:
        if self.passes_over(job, number, call):
            raise look_again()
        if self.format > 4 and (round_ := self.open.get(round_key(job.id, number))):
            self.originals.keep([round_.key])
            round_.asked = replace(round_.asked, owners=owners_with(round_.asked, call))

    def rebind(self, command: Rebind) -> int:
        job = self.find(command.job)
        if job.spec.version is None:
            binding.bind(job, command.version, command.instead_of)
        return job.submitted

    def answered(self, command: Answered) -> int:
        stamps = self.find(command.job).stamps
        for label, request, seen in command.calls:
            stamps.stamp_answered(label, request, seen)
        return stamps.count

    def check_submit(self, job: Job, call: Submit, spool_refusal: str) -> None:
        """Raise what a submit that needs a new round would raise now, so that it need not be logged."""
        self._check_call(job, call)
        cost = self.held.cost_of(call.input, label_of(call), call.meta)
        if self._must_spool(job, call, cost, may_spool=True) and spool_refusal:
            raise Overloaded(f"job {job.name!r} can queue no more inputs, as {spool_refusal}")

    def standing_refusal(self, job: Job, rounds: int = 1) -> str:
        """Why so many more rounds may not open on its standing input. A job with none open may open one.

        Any periodic job is also held back while it has too many sealed rounds in memory.
        """
        if job.opened >= limits.ROUNDS:
            return _used_up(job)
        if job.spec.every and (count := self.unretired[job.id]) >= limits.SEALED_ROUNDS:
            return f"job {job.name!r} has {count:,} sealed rounds open to late work; shorten late_window"
        if job.has_queued or job.input is None or job.open_count + rounds <= 1:
            return ""
        return self.held.refusal(job, rounds * self.held.cost_of(job.input))

    def next_inputs(self, job: Job, count: int) -> list[Queued]:
        """The inputs of rounds that are opening. Each is held until `release`."""
        taken = job.queue[:count]
        del job.queue[:count]
        self.unopened_bytes -= sum([len(with_hash(asked).input) for asked in taken])
        if taken and job.closing and not (job.has_queued or job.is_owed_inputs):
            job.state = "closed"
        if len(taken) < count and job.input is None and self.format > 6:
            raise AstrayError(f"job {job.id} has no input for a round that its leader opened")
        for _ in range(count - len(taken)):
            standing = job.input or b""
            job.input_hash = job.input_hash or hash_of_input(standing)
            self.held.add(job.id, self.held.cost_of(standing))
            taken.append(Queued(standing, None, b"", input_hash=job.input_hash))
        return taken

    def follow_format(self, version: int) -> None:
        self.format, self.held.spares_teams, self.audit.keeps_totals = version, version > 6, version > 7
        if self.held.record_bytes != self._record_bytes:
            self.recount()

    def recount(self) -> None:
        """Count the inputs afresh, as for jobs that were read from a snapshot."""
        held = self.held = HeldInputs(self._record_bytes)
        held.spares_teams, held.teams = self.format > 6, {job.id: job.spec.team for job in self.values()}
        self.unopened_bytes, self.spools.jobs = 0, {job.id for job in self.values() if job.spool}
        self.storing = {job.id for job in self.values() if job.objects}
        self.followers = {job.id for job in self.values() if job.following and job.state != "deleted"}
        for job in self.values():
            self.unopened_bytes += len(job.input or b"") + sum(len(queued.input) for queued in job.queue)
            held.add(job.id, held.cost_of(job.input) + sum(map(held.cost_of_asked, job.queue)))
        for round_ in self.open.values():
            held.add(job_of(round_.key), held.cost_of_asked(round_.asked))

    @property
    def _record_bytes(self) -> int:
        return RECORD_BYTES if self.format > 4 else FORMAT_4_RECORD_BYTES

    def change(self, call: ChangeJob, clock: float, rounds: Mapping[int, Round]) -> Job:
        """`rounds` are those in memory."""
        job = self.find(call.job)
        has_begun = job.opened or job.skipped if call.input is None else job.input is not None
        if is_repeat(job, call) or (call.is_first_start and has_begun):
            return job
        check_change(job, call)
        links.check_change(self, job, call)
        revives = call.input is not None or call.spec or call.state in ("running", "paused")
        only_releases = job.held and call.state == "running" and call.input is None and not call.spec
        may_unblock = {"budget", "version"} if self.format > 9 else {"budget"}  # the queue of a closed job
        only_spec = bool(call.spec) and call.input is None and not call.state
        only_unblocks = only_spec and not job.ended and call.spec.keys() <= may_unblock
        if revives and not job.takes_inputs and not (only_releases or only_unblocks):
            raise JobClosed(f"job {job.name!r} is closed")
        if self.format > 9 and call.state == "closed" and job.state == "paused":
            self._check_none_waits(job)
        limits.check_size("the client id", len(call.client), 64)
        spec = changed_spec(job.spec, call)
        standing = job.input if call.input is None else call.input
        check_spec(spec, standing)
        self._check_objects(job, call.input)
        if self.format > 1 and spec.fanout > job.spec.fanout and job.has_queued:
            inputs = bytes(job.spool.largest_bytes), *(queued.input for queued in job.queue)
            check_input(spec, max(inputs, key=len), "a queued input")
        start_in = call.start_in if call.start_at is None else call.start_at - clock
        start = None if start_in is None else clock + delay_of(start_in)
        had_input = job.has_input
        job.name = call.name or job.name
        self._set_standing(job, standing)
        if start is not None:
            job.next_start, job.has_chosen_start = start, self.format > 3
        elif spec.every and spec.every != job.spec.every and not self._awaits_chosen_start(job, clock):
            job.next_start = max(clock, min(job.next_start, clock + spec.every))
        else:
            _wake(job, clock, had_input)
        if self.format > 2 and job.needs_in_format_2 is None and spec.needs != job.spec.needs:
            job.needs_in_format_2 = job.spec.need.tags
        if self.format > 3:
            _stamp_change(job, call, spec)
        if self.format > 9 and call.settings:
            job.stamps.stamp(ANY_SETTING)
        if self.format > 6:
            stretches.note_change(job, spec)
        if self.format > 9:
            raises.note(job, spec, clock)
        if spec.keep != job.spec.keep:
            pins.note_keep(job)
        if self.format > 9:
            binding.note_change(job, spec)
        self.redefine(job, spec)
        if job.following:
            links.note_change(self, job, call)
        if call.cancel:
            self._withdraw(job, call, clock, rounds)
        stop_chosen(self, job, call, clock)
        if call.state == "deleted" and self.format > 4:
            stop_all(self, job)
        if call.state == "closed" and job.state == "paused" and self.format < 10:
            self._abandon_queue(job, clock, rounds)
        if call.state == "closed" and self._finishes_queue(job):
            job.closing = True
            self._set_standing(job, None)
        else:
            job.state = call.state or job.state
        job.held &= call.state != "running" and not job.ended
        if call.until is None:
            job.serials.pop(call.client, None)
            job.serials[call.client] = call.serial
        if len(job.serials) > (CLIENTS_REMEMBERED if self.format > 3 else FORMAT_3_CLIENTS):
            del job.serials[next(iter(job.serials))]
        if job.ended:
            self._drop_inputs(job, clock, rounds)
        if job.state == "deleted":
            job.objects = {}
            self.storing.discard(job.id)
        if job.following and call.state in ("closed", "deleted"):
            feeds.end(self, job, clock)
        if call.still_listed and job.state == "deleted":
            self.still_listed[job.id] = listed_name(spec.team, job.name)
        for action in call.actions:
            self.audit.record(call.author, action, job.name, spec.team, job.id)
        return job

    def _withdraw(self, job: Job, call: ChangeJob, clock: float, rounds: Mapping[int, Round]) -> None:
        """Each input keeps its round's number, which a caller may be waiting on. A key is left as it was."""
        keys = None if isinstance(call.cancel, bool) else set(call.cancel)
        count = len(job.queue) if call.until is None else max(0, call.until - job.opened)
        job.was_cancelled |= self.format > 3 and job.awaits_workers and keys is None and not call.owner
        freed, spared = set[bytes](), 0 if call.running else job.to_reopen
        spares = set(call.spares)
        for place, queued in enumerate(job.queue[:count]):
            if place < spared or queued.is_withdrawn:
                continue
            if keys is not None and (queued.key not in keys or job.opened + 1 + place in spares):
                continue
            if call.owner and queued.owners != (call.owner,):
                job.queue[place] = disowned(queued, call.owner)
                continue
            withdrawn = job.queue[place] = self._emptied(job, queued)
            if not withdrawn.label:
                self._free_label(job, queued, job.opened + 1 + place, freed)
                if self.format > 3:
                    self.remember(job, queued.request, queued.input_hash, job.opened + 1 + place, clock)
        self._relabel(job, freed, rounds)
        spools.withdraw(job.spool, call)

    def _emptied(self, job: Job, queued: Queued) -> Queued:
        cost = self.held.cost_of_asked(withdrawn := queued.withdrawn) - self.held.cost_of_asked(queued)
        self._hold(job, -len(queued.input), cost)
        return withdrawn

    def _check_lookup(self, job: Job, call: Submit, latest: int, checked: int) -> None:
        """That what the leader found of the call's label still holds."""
        retired = job.retired_place if self.format > 4 else job.retired
        if job.labels.get(label_of(call), (0, b""))[0] > latest or retired > checked:
            raise look_again()
        check_fresh(job, call)

    def _free_label(self, job: Job, queued: Queued, number: int, freed: set[bytes]) -> None:
        """`freed` takes it only if it may have another round, which takes long to find."""
        if queued.earlier or self.format < 5:
            freed.add(queued.label)
        elif job.labels.get(queued.label, (0, b""))[0] == number:
            del job.labels[queued.label]

    def _relabel(self, job: Job, freed: set[bytes], rounds: Mapping[int, Round]) -> None:
        """For labels that have lost a round. History answers for those that have no other in memory."""
        if not freed:
            return
        numbers = range(min(job.retired, job.sealed) + 1, job.opened + 1)
        in_memory = filter(None, (rounds.get(round_key(job.id, number)) for number in numbers))
        opened = ((r.number, r.asked) for r in in_memory if r.number > job.retired or not r.sealed)
        remaining = [
            pair for pair in chain(opened, enumerate(job.queue, job.opened + 1)) if pair[1].label in freed
        ]
        for label in freed:
            job.labels.pop(label, None)
        job.labels |= job.labels_for(remaining)

    def _awaits_chosen_start(self, job: Job, clock: float) -> bool:
        """Before format 4, such a start shows only by being further off than the period."""
        beyond_s = 0.0 if job.has_chosen_start else (job.spec.every or math.inf) + OPENS_EARLY_S
        return self.format > 3 and job.next_start > clock + beyond_s

    def _finishes_queue(self, job: Job) -> bool:
        """Accepted inputs run, whether they wait for slots or for a period."""
        if self.format == 1 or (self.format == 2 and job.spec.every is not None):
            return False  # as it was when the entry was written
        return (job.has_queued or job.is_owed_inputs) and (job.state == "running" or self.format > 9)

    def _check_none_waits(self, job: Job) -> None:
        """Only inputs that were cancelled, or had opened before a restore, seal in a paused job."""
        spooled_from = job.opened + len(job.queue) + 1
        count = sum([not each.is_withdrawn for each in job.queue[job.to_reopen :]])
        count += job.spool.count_wanted(job.had_opened + 1 - spooled_from) + links.unfed_and_wanted(self, job)
        if count and not job.closing:
            raise Conflict(
                f"job {job.name!r} is paused with {counted(count, 'input')} queued, so it was not closed; "
                "resume it to have them run, or cancel them, and then close it"
            )

    def _abandon_queue(self, job: Job, clock: float, rounds: Mapping[int, Round]) -> None:
        """Before format 10. Rounds that had opened or have settled still seal, as do those before."""
        to_settled = job.sealed + job.early.rfind(1) + 1 - job.opened if self.format > 6 else 0
        if spared := max(job.to_reopen, to_settled):
            self._drop_inputs(job, clock, rounds, spared)
            job.state = "running"
        if to_settled > job.to_reopen:
            self._withdraw(job, ChangeJob(job=job.id, cancel=True), clock, rounds)

    def _drop_inputs(self, job: Job, clock: float, rounds: Mapping[int, Round], spared: int = 0) -> None:
        self.spools.drop(self, job, clock, spared - len(job.queue))
        self._set_standing(job, None)
        job.queue, dropped = job.queue[:spared], job.queue[spared:]
        job.had_opened = min(job.had_opened, job.opened + spared)
        size, cost = sum([len(each.input) for each in dropped]), sum(map(self.held.cost_of_asked, dropped))
        self._hold(job, -size, -cost)
        freed: set[bytes] = set()
        for number, queued in enumerate(dropped, job.opened + spared + 1):
            self._free_label(job, queued, number, freed)
        for label in freed:
            job.labels.pop(label, None)  # a restored standing input has none
        if self.format > 3:
            self._relabel(job, freed, rounds)

    def _set_standing(self, job: Job, data: bytes | None) -> None:
        self._hold(
            job,
            len(data or b"") - len(job.input or b""),
            self.held.cost_of(data) - self.held.cost_of(job.input),
        )
        if data != job.input:
            last = max(job.opened, job.had_opened)  # a restore puts open rounds back in the queue
            if last > job.trimmed:  # or no round could keep them, and their leases must
                pins.pin(job, (job.input or b"") + (data or b""), last)
            job.input, job.input_hash = data, b""

    def _check_objects(self, job: Job, data: bytes | None) -> None:
        if data and self.format > 9:
            pins.check(self, job, data)

    def _hold(self, job: Job, more_bytes: int, cost: int) -> None:
        """Letting go is never refused, as a restored shard may start over a limit."""
        if self.format > 1:
            if refusal := self.held.refusal(job, cost):
                raise Overloaded(refusal)
        elif more_bytes > 0 and self.unopened_bytes + more_bytes > FORMAT_1_UNOPENED_BYTES:
            raise Overloaded(f"the shard holds {self.unopened_bytes:,} bytes of inputs; wait for some rounds")
        self.unopened_bytes += more_bytes
        self.held.add(job.id, cost)

    @staticmethod
    def _check_call(job: Job, call: Submit) -> None:
        if not job.takes_inputs:
            raise JobClosed(f"job {job.name!r} is closed")
        if job.submitted >= limits.ROUNDS:
            raise JobClosed(_used_up(job))
        if (call.source is None) != (job.following is None):
            raise Invalid(f"the inputs of job {job.name!r} come with a source's seal only if it has a source")
        if call.key is not None:
            check_name("key", call.key)
        if call.version:
            check_name("version", call.version)
        if call.meta:
            checked_meta(call.meta)
        limits.check_size("the request id", len(call.request), 64)
        check_input(job.spec, call.input)

    def late_work_refusal(self, job: Job) -> str:
        unretired = self.unretired[job.id]
        most_sealed = limits.SEALED_ROUNDS if self.format > 4 else FORMAT_4_SEALED_ROUNDS
        if self.format > 1 and unretired >= most_sealed and job.spec.every is None:
            return (
                f"job {job.name!r} has {unretired:,} sealed rounds that wait for late work; "
                "give its inputs keys, or shorten its deadline or late_window"
            )
        return ""

    def _must_spool(self, job: Job, call: Submit, cost: int, may_spool: bool) -> bool:
        """Raises Overloaded if its queue is full."""
        if refusal := self.late_work_refusal(job):
            raise Overloaded(refusal)
        is_full = len(job.queue) >= (limits.QUEUED_INPUTS if self.format > 4 else FORMAT_4_QUEUED_INPUTS)
        if job.spool.rows or (may_spool and (is_full or self.held.refusal(job, cost))):
            spools.check_room(job, len(call.input))
            return True
        if is_full:
            raise Overloaded(f"job {job.name!r} has {len(job.queue):,} inputs queued; wait for some rounds")
        return False


def is_repeat(job: Job, call: ChangeJob) -> bool:
    """Whether it has taken effect, or a later change of its client has."""
    return call.until is None and job.serials.get(call.client, -1) >= call.serial


def _stamp_change(job: Job, call: ChangeJob, spec: JobSpec) -> None:
    labels = labels_of(call)
    has_new_judges = (spec.version, spec.needs) != (job.spec.version, job.spec.needs)
    keys = None if call.cancel is True else call.cancel or []
    if has_new_judges or keys is None or len(keys) > STAMPED_KEYS:
        labels.append(EVERY_INPUT)
    else:
        labels += map(key_label, keys)
    for label in labels:
        job.stamps.stamp(label)


def check_fresh(job: Job, call: Submit) -> None:
    job.stamps.check(call.seen, (label_of(call), EVERY_INPUT), call.request)
    if call.seen_round is not None:
        job.stamps.check(call.seen, [ANY_SETTING])


def check_change(job: Job, call: ChangeJob) -> None:
    """Stale if it would undo what its caller had not seen: see stamps.py."""
    job.stamps.check(call.seen, labels_of(call))
    if call.seen_round is None:
        return
    labels = list(map(key_label, call.cancel)) if isinstance(call.cancel, list) else []
    job.stamps.check(call.seen, [ANY_SETTING, *labels])
    has_later = job.submitted > call.seen_round and (job.input is None or job.has_queued)  # not mere starts
    if call.cancel is True or call.state in ("closed", "deleted"):
        is_stale = has_later or call.seen != job.stamps.count
    else:  # the keys of a queue on disk are not at hand
        rounds = (job.labels.get(label, (0, b""))[0] for label in labels)
        is_stale = has_later and any(job.spool.rows or number > call.seen_round for number in rounds)
    if is_stale:
        raise Stale("the job has been used since the call was made")


def _used_up(job: Job) -> str:
    return f"job {job.name!r} has its limit of {limits.ROUNDS:,} rounds; go on in a new job"


def look_again() -> Unavailable:
    return Unavailable("the key must be looked up again")


def input_hash_of(call: Submit) -> bytes:
    return call.input_hash or hash_of_input(call.input)


def with_hash(asked: Queued) -> Queued:
    """An input that was stored in format 1 has none."""
    asked.input_hash = asked.input_hash or short_hash(asked.input)
    return asked


def another_input(call: Submit, number: int) -> Conflict:
    return Conflict(f"key {call.key!r} is round {number}, which has another input; `replace` asks it again")


def _wake(job: Job, clock: float, had_input: bool) -> None:
    """Starts that passed while a job was paused or had no input were not missed. It keeps its phase."""
    if job.spec.every and job.next_start < clock and not (job.runs and had_input):
        job.next_start = clock + (job.next_start - clock) % job.spec.every
        job.has_chosen_start = False
