"""Promise 4: each seal's counts, held to what was true of its workers when the leader sealed it.

A seal gives counts and not seats. So each count is held between the seats that surely had that label and
those that may have had it.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from functools import cached_property
from itertools import accumulate, pairwise

from tests.sim.system import intervals, story
from tests.sim.system.evidence import ELECTION_S, SETTLE_S, WAY_BACK_S
from tests.sim.system.fleet import ANY_VERSION

LIVE_S = 2.0  # promise 6: no worker is live for longer after its last frame
GIVE_UP_S = 1.0  # a leader may deal seats to a gateway for this long after it fell silent
PROMPT_S = 1.0  # a round that can open or close does so in this time, and a free worker gets a seat
PARTING_S = 0.2  # from a worker's notice that it returns to its relay until it hangs up
FLUSH_S = 0.05  # in which a worker writes what it has to say


def share(fraction, count):
    return -(-round(fraction * 100) * count // 100)


def seats_by_tag(spec):
    ends = list(accumulate((spec.panel or {}).values(), initial=0))
    return {tag: set(range(*run)) for tag, run in zip(spec.panel or (), pairwise(ends), strict=True)}


def lacking_by_tag(spec, fresh_seats):
    """The results that a panel's tags need for their floors."""
    tags = seats_by_tag(spec).values()
    return sum(max(0, share(spec.floor, len(seats)) - len(seats & fresh_seats)) for seats in tags)


def unsettled_by(trouble, patience_s):
    """When a minority's fault may leave workers unjudged: a loss does so only as it begins and ends."""
    if trouble.harm == "lag" or trouble.overload or trouble.cut:
        return [(trouble.start, trouble.end)]
    wait_s = min(patience_s, WAY_BACK_S) * (trouble.harm == "loss")
    judged_at = min(trouble.end, trouble.start + LIVE_S + wait_s)
    return [(trouble.start, judged_at), (min(trouble.undone_at, trouble.end), trouble.end)]


def coordinators_faults(seen, task, end):
    """Those that may have cost the cluster its knowledge of this task, from its dealing until `end`."""
    start, visits = task.issued_at - GIVE_UP_S, seen.visits[task.work.worker]
    visits = [visit for visit in visits if visit.start <= end and visit.end >= task.issued_at]
    places = {task.node, *(visit.node for visit in visits), *(visit.relay for visit in visits)}
    troubles = seen.troubles(start, end) + seen.relay_troubles(start, end)
    touching = [t for t in troubles if places & {*seen.nodes_of(t), *(n for pair in t.cut for n in pair)}]
    died_at = min((s.start for s in seen.absences[task.work.worker] if s.end == math.inf), default=math.inf)
    partings = [v.end for v in visits if v.ended_by != "reset" and v.end <= end and v.end < died_at]
    return {*(t.start for t in touching), *(at for at in seen.elections if start <= at <= end), *partings}


def lead_of(votes):
    """By how many votes the winner is ahead. No lead is safe among ballots that have weights."""
    counts = Counter(votes)
    first, second, *_ = sorted([*counts.values(), 0, 0], reverse=True)
    return first - second if all(isinstance(ballot, str) for ballot in counts) else 0


def waits_for_winner(plan):
    return plan.spec.close == "auto" and plan.kind == "vote" and plan.spec.every is None


class SealedRound:
    """A round as it stood when its leader sealed it."""

    def __init__(self, seen, evidence, fleet, seal, people):
        self.seen, self.evidence, self.fleet, self.seal, self.people = seen, evidence, fleet, seal, people
        self.plan, self.at = seen.jobs[seal.job_id], seen.sealed_at(seal)
        self.fresh = [work for work in people if work.origin == seal.round]
        self.open_seats = set(range(seal.fanout)) - {work.seat for work in self.fresh}
        every = seen.assignments.get((seal.job_id, seal.round), [])
        self.assignments = [one for one in every if one.issued_at <= self.at + 1e-3]
        answered = {one.work for one in self.assignments if one.work in seen.sent}
        self.answers = {work: seen.sent[work] for work in answered if seen.sent[work].at <= self.at}
        self.failing = {work.seat for work, sent in self.answers.items() if sent.fault}

    def facts(self):
        seal, zones = self.seal, Counter(self.seen.workers[work.worker].zone for work in self.fresh)
        issued = {one.work.seat for one in self.assignments}
        facts = {
            "its counts": (seal.fresh, seal.late) == (len(self.fresh), len(self.people) - len(self.fresh)),
            "its failed seats": seal.failed <= len(self.failing & self.open_seats),
            "its silent seats": seal.fresh + seal.failed + seal.silent <= len(issued),
            "its zones": zones == +Counter({zone: row[0] for zone, row in seal.zones.items()}),
            "being exhausted": seal.closed_by != "exhausted" or self._no_seat_can_add(),
            "its winner being safe": not self._closed_on_an_open_vote(),
        }
        if self.seen.steady_clocks:
            facts |= self._keeps_the_base() | {
                "its running seats": seal.owed - seal.waiting - seal.unknown <= len(self._maybe_running()),
                "its waiting seats": seal.waiting <= len(self._maybe_spare()),
                "its unknown seats": seal.unknown <= self._most_unknown(),
                "its unoffered seats": seal.unoffered <= len(self.open_seats - self._surely_offered()),
                "its seats having failed for good": not self._gave_up_too_soon(),
                "its seats waiting beside idle workers": not self._idle_beside_waiting_seats(),
                "there being anything to wait for": not self._waited_for_nothing(),
            }
        return facts

    def explain(self):
        """Lines that say what the checker knows of each seat that is not fresh, and of each worker."""
        seen, spec, vacant = self.seen, self.plan.spec, self._vacant()
        held = {one.work.seat for one in self._holding if self._is_surely_owed(one)}
        lines = [
            f"deadline {spec.deadline}, patience {self.plan.patience_s:.2f}, attempts {spec.attempts}, "
            f"close {spec.close}, every {spec.every}; most unknown seats: {self._most_unknown()}",
            f"surely held: {sorted(held)}; in need of a worker: {sorted(vacant)}; workers surely spare: "
            f"{self._surely_spare}, maybe spare: {self._maybe_spare()}",
        ]
        lines += [story.of_task(seen, one) for one in self.assignments if one.work.seat in self.open_seats]
        for worker in self._matching():
            if not any(work.worker == worker for work in self.fresh):
                lines.append(story.of_worker(seen, self.evidence, worker, self.plan, self.at))
        return lines + story.of_faults(seen, seen.started_at(self.seal) - GIVE_UP_S, self.at)

    def _keeps_the_base(self):
        seal, tally = self.seal, self.seen.tally
        owed = [one.work for one in self._holding if self._is_surely_owed(one)]
        held = {work.seat for work in owed}
        sound = {work.seat for work in owed if not (work in self.answers and self.answers[work].fault)}
        least_owed = max(len(sound), len(held) - seal.failed)
        # A failed seat that the seal does not call failed may be waiting again, for one of the same workers.
        maybe_retried = least_owed - len(held - self.failing) if self.plan.spec.attempts > 1 else 0
        waiting = min(len(self._vacant()), max(0, len(self._surely_spare) - maybe_retried))
        tally["held_seats"] += len(held)
        tally["held_seats_of_unheard_workers"] += sum(
            one.work.seat in held and not self._may_be_live(one.work.worker) for one in self._holding
        )
        tally["waiting_seats"] += waiting
        tally["seals_with_unknown_seats"] += seal.unknown > 0
        least_quorum = share(self.plan.spec.quorum, seal.fresh + least_owed + waiting)
        return {
            "being complete": seal.status != "complete" or seal.fresh >= least_quorum,
            "the seats of the living": seal.owed >= least_owed,
            "the seats that wait for a worker": seal.owed >= least_owed + waiting or seal.owed < least_owed,
        }

    def _is_surely_owed(self, assignment):
        """A leader may not yet know of a task that has just gone out, unless its seat was already waiting."""
        worker = assignment.work.worker
        is_known = assignment.issued_at < self.at - SETTLE_S or self._could_be_waited_for(worker)
        return is_known and not self._may_be_gone(worker)

    def _could_be_waited_for(self, worker):
        return (
            self.evidence.heard_between(worker, 0.0, self.at)
            and not self._may_be_benched(worker)
            and not self.evidence.ground_against_spare(worker, self.plan, self.at)
        )

    @cached_property
    def _holding(self):
        """Tasks of open seats that a worker had, and could still answer for.

        One that expired is among them, as it ran at the deadline. Sealing late must not change a status.
        """
        return [
            one
            for one in self.assignments
            if one.started
            and not one.second
            and one.dropped_at > self.at
            and one.work.seat in self.open_seats
            and sum(work != one.work for work in self.answers if work.worker == one.work.worker)
            < self._places(one.work.worker)
        ]

    def _places(self, worker):
        return self.seen.workers[worker].places(self.plan.spec)

    def _unseated(self, workers, works):
        """Each worker once for each seat that it may take besides these."""
        used = Counter(work.worker for work in set(works))
        return [worker for worker in workers for _ in range(self._places(worker) - used[worker])]

    def _was_cut_off(self, assignment):
        """Whether the task may have been lost by a fault of its worker, or of that worker's connection."""
        worker, start, end = assignment.work.worker, assignment.issued_at - LIVE_S, assignment.dropped_at
        return any(span.start <= end and span.end >= start for span in self.seen.absences[worker]) or any(
            visit.ended_by == "reset" and start <= visit.end <= end for visit in self.seen.visits[worker]
        )

    def _vacant(self):
        """Seats whose tasks, if any, were lost on the way or went to workers with another."""
        vacant = (
            self.open_seats
            - self.failing
            - {one.work.seat for one in self.assignments if self._may_be_had(one)}
        )
        if self.plan.spec.attempts == 1:
            vacant -= {one.work.seat for one in self.assignments}
        return vacant

    def _tries(self):
        """By seat: the most attempts that it may have used. A drain costs none, unless there is only one."""
        drained_by = self.at if self.plan.spec.attempts > 1 else 0.0
        tasks = filter(self._may_be_had, self.assignments)
        return Counter(one.work.seat for one in tasks if self._drained_at(one) > drained_by)

    def _may_be_had(self, task):
        """A worker had it, or may have lost it. One that the coordinator lost was not had."""
        return (
            (task.started and not task.second and not self._was_recalled(task))
            or task.declined
            or self._may_be_gone(task.work.worker)
            or self._was_cut_off(task)
        )

    def _drained_at(self, task):
        """When its worker surely gave it back by a drain, having done nothing else that could cost a try."""
        worker = task.work.worker
        at = self.evidence.surely_left_at(worker, ["drain"])
        was_away = any(gap.start < at and task.issued_at < gap.known_at for gap in self.evidence.gaps(worker))
        is_unspoilt = task.started and not was_away and at <= min(task.dropped_at, task.expired_at)
        return at if is_unspoilt and task.work not in self.answers else math.inf

    @cached_property
    def _surely_spare(self):
        """Matching, unbenched workers that the cluster knew and might not call gone, with no seat here.

        One whose seat another worker answered first has counted for nothing, and so has had none.
        """
        seated = [one.work for one in self.assignments if one.declined or self._has_seated(one)]
        return list(filter(self._could_be_waited_for, self._unseated(self._matching(), seated)))

    def _surely_fillable(self, seats):
        """How many of these seats spare workers could take, each one that it has not had."""
        had = {one.work[2:] for one in self.assignments if one.declined or self._has_seated(one)}
        left = sorted(seats)
        for worker in self._surely_spare:
            if fitting := [seat for seat in left if (seat, worker) not in had]:
                left.remove(fitting[0])
        return len(seats) - len(left)

    def _has_seated(self, task):
        if task.work in self.fresh or (task.work in self.answers and self.answers[task.work].fault):
            return True
        is_outrun = any(work.seat == task.work.seat for work in self.fresh)
        return task.started and not (is_outrun or self._was_recalled(task))

    def _was_recalled(self, task):
        return task.recalled and task.dropped_at <= self.at

    def _maybe_spare(self):
        seated = set(self.fresh) | {
            one.work
            for one in self._holding
            if one.issued_at < self.at - SETTLE_S
            and one.expired_at > self.at
            and self.evidence.surely_heard(one.work.worker, self.at)
        }
        return list(filter(self._may_be_live, self._unseated(self._maybe_matching(), seated)))

    def _maybe_matching(self):
        has_version = self.plan.spec.version or self.seal.version or self.assignments
        return self._matching() if has_version else self.fleet.matching(self.plan, ANY_VERSION)

    def _maybe_running(self):
        return self.open_seats & {
            one.work.seat
            for one in self.assignments
            if self._told_of_drop_at(one) > self.at - LIVE_S and self._may_be_live(one.work.worker)
        }

    def _told_of_drop_at(self, task):
        """A worker's notice that it has given a task up waits behind an upload, or a cut."""
        worker, at = task.work.worker, task.dropped_at
        waits = [*self.seen.uploads[worker], *(span for span in self.seen.absences[worker] if span.is_cut)]
        return max([at, *(span.end for span in waits if span.start <= at + FLUSH_S)])

    def _surely_offered(self):
        """Seats whose tasks left well gateways long before, and were not handed back."""
        since = self.seen.started_at(self.seal) - GIVE_UP_S
        hurt = {
            n
            for t in self.seen.troubles(since, self.at)
            if t.harm != "replica"
            for n in self.seen.nodes_of(t)
        }
        hurt |= self.seen.cut_off(since, self.at)
        offered = {
            one.work.seat
            for one in self.assignments
            if one.node not in hurt and one.issued_at < self.at - SETTLE_S
        }
        return offered - {
            one.work.seat
            for one in self.assignments
            if self._is_second(one) or min(one.dropped_at, one.expired_at) <= self.at
        }

    def _is_second(self, task):
        """Of a worker's two seats, the one that it had first is refused if it answers the other sooner."""
        return task.second or any(told == "second_seat" for _, told in self.seen.outcomes.get(task.work, []))

    def _most_unknown(self):
        """Unless the cluster itself was in trouble, it may be patient only with workers that are away.

        Each keeps its own seat unknown or, if it has had none, one that has no worker.
        """
        if self._has_cause_for_doubt():
            return self.seal.fanout
        awaited = {
            worker
            for worker in self.fleet.matching(self.plan, ANY_VERSION)
            if self.evidence.may_be_awaited(worker, self.plan, self.at, LIVE_S)
        }
        tasks = [one for one in self.assignments if one.work.worker in awaited]
        seats = self.open_seats & {one.work.seat for one in tasks} | self._maybe_forfeited()
        if self._may_lack_names():
            seats |= self.open_seats - self._surely_taken()
        seated = self.fresh + [one.work for one in tasks if one.work.seat in seats]
        return len(seats) + len(self._unseated(awaited, seated))

    def _has_cause_for_doubt(self, most_s=math.inf):
        """A fault, an election or a reconnection was so recent that patience had not long run out.

        One from before the round cannot have lost any of its tasks, and so is a cause for 3 s at most.
        """
        seen, patient_since = self.seen, self.at - min(self.plan.patience_s, most_s) - LIVE_S
        since = max(patient_since, min(self.at - WAY_BACK_S - LIVE_S, seen.started_at(self.seal) - GIVE_UP_S))
        upsets = [span for t in seen.trouble + seen.relay_trouble for span in unsettled_by(t, 0.0)]
        moves = [
            (before.end, self._greeted_at(worker, after))
            for worker, visits in seen.visits.items()
            for before, after in pairwise(visits)
        ]
        moves += [  # one that returns to its relay says so before it hangs up
            (v.end - PARTING_S * (v.ended_by == "move"), v.end)
            for visits in seen.visits.values()
            for v in visits
            if v.ended_by != "loss"
        ]
        moves += [(at, at) for at in self.evidence.late_partings]
        return (
            any(start <= self.at and end >= since for start, end in upsets + moves)
            or any(since <= at <= self.at for at in seen.elections)
            or self.evidence.may_have_been_deaf(seen.nodes, patient_since - LIVE_S, self.at)
            or not seen.calm(self.at - WAY_BACK_S - ELECTION_S, self.at)
        )

    def _may_lack_names(self):
        """A new leader may not know which workers a lost gateway had, so any vacant seat may await one."""
        since = self.at - self.plan.patience_s - LIVE_S
        return any(since <= at <= self.at and self._followed_a_loss(at) for at in self.seen.elections)

    def _surely_taken(self):
        """Seats that need no worker, since each that was sent the task acknowledged it."""
        acknowledged = defaultdict(list)
        for one in self.assignments:
            was_heard = self.evidence.heard_between(one.work.worker, one.issued_at, self.at)
            acknowledged[one.work.seat].append(one.started and was_heard and not self._is_second(one))
        return {seat for seat, tasks in acknowledged.items() if all(tasks)} - self.failing

    def _followed_a_loss(self, at):
        troubles = self.seen.troubles(at - self.plan.patience_s - LIVE_S, at + ELECTION_S)
        return any(trouble.harm != "replica" and trouble.start > 0 for trouble in troubles)

    def _greeted_at(self, worker, visit):
        """Its inventory ends with the values that it has yet to upload."""
        uploads = intervals.union((span.start, span.end) for span in self.seen.uploads[worker])
        return max([visit.start, *(end for start, end in uploads if start <= visit.start + SETTLE_S)])

    def _maybe_forfeited(self):
        """Seats that may have lost their job's only attempt to a fault of the coordinator's.

        No other worker may be given them, and no evidence about a worker takes them out of the base.
        """
        if self.plan.spec.attempts > 1:
            return set()
        seen, since = self.seen, self.seen.started_at(self.seal) - GIVE_UP_S
        upsets = seen.troubles(since, self.at) + seen.relay_troubles(since, self.at)
        upsets += [at for at in seen.elections if since <= at <= self.at]
        upsets += [v for visits in seen.visits.values() for v in visits if since <= v.end <= self.at]
        seconds = {one.work.seat for one in self.assignments if one.second}
        unacknowledged = {one.work.seat for one in self.assignments if self._may_be_unacknowledged(one)}
        unsure = self.open_seats - (self._surely_offered() - unacknowledged)
        return {seat for seat in unsure if upsets or seat in seconds}

    def _may_be_unacknowledged(self, task):
        """A fault of the coordinator's struck as it went out, and its worker has not been heard since."""
        was_struck = coordinators_faults(self.seen, task, task.issued_at + SETTLE_S)
        return was_struck and not self.evidence.heard_between(task.work.worker, task.issued_at, self.at)

    def _no_seat_can_add(self):
        """Each seat has answered or failed, or has no attempt left and no worker that surely has it."""
        seal, tries = self.seal, self._tries()
        if self.plan.spec.attempts == 1:
            tries = Counter(one.work.seat for one in self.assignments)
        if seal.fresh + seal.failed == seal.fanout:
            return True
        spent = {seat for seat in self.open_seats if tries[seat] >= self.plan.spec.attempts}
        hopeless = (spent | self._maybe_forfeited()) - self._surely_able_to_add()
        return seal.owed == seal.unknown and self.open_seats <= hopeless | self.failing

    def _surely_able_to_add(self):
        """A worker whose clock is fast may give a task up as too old before its round's deadline."""
        tasks = [one for one in self._holding if self._is_surely_owed(one) and one.expired_at > self.at]
        return {one.work.seat for one in tasks}

    def _waited_for_nothing(self):
        """It stayed open, though each seat that was left had lost its last attempt and could add nothing."""
        seen, seal, since = self.seen, self.seal, self.at - PROMPT_S - SETTLE_S
        if seen.held_until(seal) > since:
            return False
        answered_at = [seen.outcomes.get(work, [(math.inf,)])[0][0] for work in self.answers]
        if self.plan.spec.close == "deadline" or max(answered_at, default=seen.started_at(seal)) >= since:
            return False
        left = seal.fanout - seal.fresh - seal.failed
        is_forfeited = self.plan.spec.attempts == 1 and 0 < seal.unknown == left and not self._awaits_anyone()
        is_spent = 0 < left == len(self._surely_spent(since) - self.failing)
        return (is_forfeited or is_spent) and not self._has_cause_for_doubt()

    def _awaits_anyone(self):
        workers = {one.work.worker for one in self.assignments if one.work.seat in self.open_seats}
        if self.open_seats - {one.work.seat for one in self.assignments if not one.declined}:
            if self._may_lack_names():
                return True
            workers |= set(self._unseated(self._maybe_matching(), self.fresh))
        return any(self.evidence.may_be_awaited(one, self.plan, self.at, LIVE_S) for one in workers)

    def _surely_spent(self, since):
        """Open seats with no attempt left, whose workers were all known to have ended by then."""
        attempts, tasks = self.plan.spec.attempts, defaultdict(list)
        told = ["drain", "exit"] if attempts == 1 else ["exit"]
        for one in self.assignments:
            ended_at = self.evidence.surely_left_at(one.work.worker, told)
            is_known = one.started and not one.second and one.issued_at + SETTLE_S < ended_at < since
            is_clear = is_known and (attempts == 1 or not coordinators_faults(self.seen, one, since))
            tasks[one.work.seat].append(is_clear and ended_at <= min(one.dropped_at, one.finished_at))
        return {seat for seat in self.open_seats if all(tasks[seat]) and len(tasks[seat]) >= attempts}

    def _closed_on_an_open_vote(self):
        """It closed early, though its owed seats could have overturned the winner or made a tie."""
        waits = waits_for_winner(self.plan) or self.plan.spec.close == "decided"
        if not waits or self.seal.closed_by not in ("quorum", "decided") or not self.seal.owed:
            return False
        if self._owes_only_forfeited_seats():
            return False
        self.seen.tally["votes_closed_with_seats_owed"] += 1
        return lead_of(self.seen.sent[work].value for work in self.people) <= self.seal.owed

    def _owes_only_forfeited_seats(self):
        expired = {one.work.seat for one in self._holding if one.expired_at <= self.at}
        hopeless = (self._maybe_forfeited() | expired) - self._surely_able_to_add()
        return self.plan.spec.attempts == 1 and self.seal.owed == self.seal.unknown <= len(hopeless)

    def _idle_beside_waiting_seats(self):
        """Workers that could long have taken a seat which never had a task. Failures may slow a job down."""
        seen, since = self.seen, self.at - PROMPT_S - SETTLE_S
        untried = self.open_seats - {one.work.seat for one in self.assignments}
        if not (self.seal.waiting and untried) or since < seen.started_at(self.seal):
            return []
        if self._has_cause_for_doubt(WAY_BACK_S) or self.fleet.has_failed(self.plan, self.at):
            return []
        return [
            worker
            for worker in self._surely_spare
            if not intervals.gaps(self.fleet.idle(worker, self.plan), since, self.at)
        ]

    def _gave_up_too_soon(self):
        """It closed short or ended a wave, though failed seats had time, attempts and workers to go to."""
        seal = self.seal
        if seal.closed_by == "cancelled" or seal.elapsed >= seal.deadline / 2:
            return False
        tries, attempts = self._tries(), self.plan.spec.attempts
        final = {work.seat for work, sent in self.answers.items() if sent.fault != "handler_error"}
        again = [seat for seat in self.open_seats - final if max(1, tries[seat]) < attempts]
        if self.plan.spec.wave and self._surely_fillable(self.failing.intersection(again)):
            return True
        is_short = seal.closed_by == "exhausted" and seal.status == "short"
        return is_short and seal.fresh + self._surely_fillable(again) >= seal.floor

    def _matching(self):
        return self.fleet.matching(self.plan, self.plan.spec.version or self.seal.version)

    def _may_be_gone(self, worker):
        return bool(self.evidence.ground_against(worker, self.plan, self.at))

    def _may_be_live(self, worker):
        times = self.seen.heard[worker]
        return bisect(times, self.at - LIVE_S) < bisect(times, self.at)

    def _may_be_benched(self, worker):
        return any(start <= self.at < end for start, end in self.fleet.maybe_benched(worker, self.plan))
