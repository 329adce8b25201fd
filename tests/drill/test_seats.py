"""Promise 4's seat counts, on written-out records of one round.

The round starts at 0 with 20 seats and a deadline of 10 s, so a lost gateway's workers get 3 s. Workers 0 to
11 are on node a and answer at once. Workers 12 to 19 are on node b and are slow. Twenty more have no seat.
"""

import math
from math import inf, nan

import msgspec
import numpy as np
import pytest

from tallyhouse.drill import records, scenario
from tallyhouse.drill.audit.findings import Findings, RoundRow
from tallyhouse.drill.audit.job import audit_job
from tallyhouse.drill.audit.seals import list_hash
from tallyhouse.drill.audit.truth import Truth, patience_s
from tallyhouse.drill.audit.vacancies import check_vacancies
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Fault, FleetLog, JobHistory, Logs, Outage, Reading, RelayLog, Troubles
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import CONTRIBUTOR, SealRecord

SCENARIO = """
duration_s = 1
[[workers]]
count = {workers}
work_ms = {{ median = 100, p99 = 500 }}
[[jobs]]
count = 1
fanout = {fanout}
every_s = 100
deadline_s = {deadline_s}
aggregate = "sum"
[[jobs]]
count = 1
fanout = 40
every_s = 100
deadline_s = {other_deadline_s}
"""
NODES = ["a", "b", "c"]
QUICK, SLOW = range(12), range(12, 20)
LEFT_OUT = "live workers' seats were left out of the base"


class Round:
    def __init__(
        self, workers=40, slow=SLOW, session=records.SESSION, fanout=20, other_deadline_s=10, deadline_s=10
    ):
        self.fanout, self.floor, self.deadline_s = fanout, fanout // 2, deadline_s
        text = SCENARIO.format(
            workers=workers, fanout=fanout, other_deadline_s=other_deadline_s, deadline_s=deadline_s
        )
        self.plan = Plan(scenario.parse(text), relay=4)
        self.troubles, self.relays_down, self.others, self.stalls = Troubles(), [], [], [[]]
        self.spells = {each: [(session, int(each in SLOW), -9, inf)] for each in range(workers)}
        self.tasks = [(0, 1, each, each, 0.01, 0.1, 0.1, 0.15, 1, 0) for each in QUICK]
        for each in slow:
            self.offer(each, each)

    def offer(self, seat, worker, at=0.01, fails_at=None):
        failure = (
            (fails_at,) * 3 + (Code.HANDLER_ERROR, records.FAILED) if fails_at else (nan, nan, nan, 0, 0)
        )
        self.tasks.append((0, 1, seat, worker, at, *failure))

    def reconnect(self, workers, left, back):
        for each in workers:
            kind, node, start, _ = self.spells[each].pop()
            self.spells[each] += [(kind, node, start, left), (records.SESSION, 2, back, inf)]

    def ail(self, workers, kind, start, end=inf):
        for each in workers:
            self.spells[each].append((kind, 0, start, end))

    def fault(self, do, node, start, lifted):
        self.troubles.faults.append(
            Fault(do=do, node=node, whole=True, start=start, lifted=lifted, end=lifted)
        )

    def sealed(self, at, running=0, waiting=0, unknown=0, silent=0, failed=0, unoffered=0, closed_by=None):
        """The rules of promise 4 that such a seal breaks. Its quorum and status follow from its counts."""
        listed = np.array([(*task[1:3], task[3] + 1) for task in self.tasks if task[8] == 1], CONTRIBUTOR)
        fresh, owed = len(listed), running + waiting + unknown
        quorum = max(self.floor, math.ceil(9 * (fresh + owed) / 10))
        seal = SealRecord(
            cluster="c", job="j", job_id=1, round=1, key="1", question=b"", fanout=self.fanout,
            floor=self.floor, quorum=quorum,
            status="complete" if fresh >= quorum else "partial" if fresh >= self.floor else "short",
            closed_by=closed_by or ("quorum" if fresh >= quorum else "deadline"),
            fresh=fresh, owed=owed, waiting=waiting, unknown=unknown, silent=silent, failed=failed,
            unoffered=unoffered, late=0, started=0, elapsed=at, deadline=self.deadline_s, skipped=0,
            eligible=0, arrivals=[], zones={}, failures={}, errors=[], result=None, names={},
            contributors=list_hash(listed),
        )  # fmt: skip
        history = JobHistory(self.plan.jobs[0], [Reading(seals=[seal], held=[at + 0.02])])
        history.contributors[1], history.tasks = listed, np.array(self.tasks, records.TASK)
        found = audit_job(history, Truth(self.plan, self._logs(), self.troubles))
        found.absorb(Findings(rounds=self.others))
        check_vacancies(self.plan, found)
        self.breaches = found.breaches
        return {breach.rule for breach in found.breaches.values() if breach.promise == 4}

    def _logs(self):
        spells = [(worker, *spell) for worker, its in self.spells.items() for spell in its]
        fleet = FleetLog(
            nodes=NODES, spells=np.array(spells, records.SPELL).tobytes(), lag_ms={}, frames_sent=0,
            identities=b"".join(records.pack_identity(each, each + 1) for each in self.spells),
            frames_received=0, cpu_s=0,
        )  # fmt: skip
        first, *others = self.stalls
        fleet.stalls = first
        idle = [msgspec.structs.replace(fleet, spells=b"", identities=b"", stalls=each) for each in others]
        return Logs(fleets=[fleet, *idle], relays=[RelayLog(down=self.relays_down, lag_ms={}, cpu_s=0)])


def test_the_living_owe_their_seats_down_to_the_last_one():
    assert not Round().sealed(10, running=8)
    assert not Round().sealed(10, running=3, unknown=5)
    assert Round().sealed(10, running=7, silent=1) == {LEFT_OUT}


def test_no_seat_of_a_large_round_may_be_left_out():
    round = Round(workers=1012, slow=range(12, 1012), fanout=1012)
    assert not round.sealed(10, running=1000)
    assert round.sealed(10, running=999, silent=1) == {LEFT_OUT}


def test_a_lagging_gateways_seats_called_silent():
    round = Round()
    round.troubles.starved.append((0.05, 20))
    assert round.sealed(5, silent=8) == {LEFT_OUT}
    assert not round.sealed(10, unknown=8)


@pytest.mark.parametrize("do", ["kill_node", "pause_node", "isolate_node"])
def test_a_takeover_that_does_not_wait(do):
    round = Round()
    round.fault(do, "b", 2, 8)
    round.reconnect(SLOW, 2.001 if do == "kill_node" else 3.5, 6)
    assert round.sealed(4.9, silent=8) == {LEFT_OUT}
    assert not round.sealed(5.05, silent=8)
    assert round.sealed(7.1, silent=8) == {LEFT_OUT}


@pytest.mark.parametrize(
    ("deadline_s", "patience"), [(0.5, 0.05), (2, 0.2), (2.2, 0.22), (3, 1), (5, 3), (60, 15), (600, 60)]
)
def test_the_patience_follows_the_deadline(deadline_s, patience):
    kind = scenario.JobKind(count=1, fanout=1, every_s=100, deadline_s=deadline_s, late="carry")
    assert patience_s(kind) == pytest.approx(patience)
    for only_chance in {"late": "auto"}, {"late": "refuse"}, {"every_s": 0}:
        assert patience_s(msgspec.structs.replace(kind, **only_chance)) == max(3, patience)


@pytest.mark.parametrize("sealed_s", [4.97, 5.05, 5.5])
def test_a_worker_that_is_only_just_back_in_time_keeps_its_seats(sealed_s):
    round = Round()
    round.fault("kill_node", "b", 2, 8)
    round.reconnect(SLOW, 2.001, 4.98)
    assert round.sealed(sealed_s, silent=8) == {LEFT_OUT}


def test_a_brief_outage_only_holds_up_a_grace():
    round = Round()
    round.fault("kill_node", "b", 2, 9)
    round.troubles.outages.append(Outage(4, 4.5, 4.5, brief=True))
    round.reconnect(SLOW, 2.001, 9)
    assert round.sealed(5.4, silent=8) == {LEFT_OUT}
    assert not round.sealed(5.55, silent=8)


def test_an_example_names_the_seats_and_workers_that_were_last_away():
    round = Round()
    round.reconnect([19], 2, 2.5)
    round.sealed(10, running=7, silent=1)
    assert round.breaches[LEFT_OUT].examples[0].splitlines()[:2] == [
        "job 0 round 1, from 0.000 s with a patience of 3 s, partial at 10.000 s with 12 fresh, 7 owed "
        "(0 waiting, 0 unknown), 1 silent, 0 failed and 0 unoffered: the living held 8",
        "  seat 19 (arrived 0.010): worker 19 was on node b from -9.000 to 2.000, away from 2.000 to 2.500, "
        "on node c from 2.500",
    ]


def test_a_lost_node_excuses_only_its_own_workers():
    round = Round()
    round.fault("kill_node", "a", 2, 8)
    assert round.sealed(6, silent=8) == {LEFT_OUT}


def test_workers_get_three_seconds_from_the_end_of_an_outage():
    round = Round()
    for node in "a", "b":
        round.fault("kill_node", node, 2, 4)
    round.troubles.outages.append(Outage(2, 4, 4.5))
    round.reconnect(SLOW, 2.001, 9)
    assert round.sealed(6.9, silent=8) == {LEFT_OUT}
    assert not round.sealed(7.05, silent=8)


@pytest.mark.parametrize("sealed_s", [2.01, 2.5, 3.2])
def test_moving_is_no_excuse(sealed_s):
    round = Round()
    round.reconnect(SLOW, 2, 2.02)
    assert round.sealed(sealed_s, silent=8) == {LEFT_OUT}


def test_a_frozen_relay_gets_the_grace_and_only_for_its_own_workers():
    round = Round(session=records.RELAYED)
    round.relays_down.append((3, 2, 8))  # the machine of workers 12 to 15
    assert round.sealed(2.9, silent=8) == {LEFT_OUT}
    assert round.sealed(6, silent=8) == {LEFT_OUT}
    round.relays_down.append((4, 2, 8))
    assert round.sealed(4.9, silent=8) == {LEFT_OUT}
    assert not round.sealed(5.05, silent=8)


@pytest.mark.parametrize("kind", [records.GONE, records.DOUBT])
@pytest.mark.parametrize(("deadline_s", "patience"), [(10, 3), (60, 15)])
def test_a_worker_that_falls_silent_keeps_its_seat_for_the_patience(kind, deadline_s, patience):
    round = Round(deadline_s=deadline_s)
    round.ail(SLOW, kind, 2, 100)
    assert round.sealed(1.6 + patience, silent=8) == {LEFT_OUT}
    assert not round.sealed(1.7 + patience, silent=8)


def test_a_lost_nodes_workers_have_the_whole_patience():
    round = Round(deadline_s=60)
    round.fault("kill_node", "b", 2, 50)
    round.reconnect(SLOW, 2.001, 40)
    assert round.sealed(16.9, silent=8) == {LEFT_OUT}
    assert not round.sealed(17.05, silent=8)
    assert not round.sealed(60, unknown=8)


@pytest.mark.parametrize(("session", "due_s"), [(records.SESSION, 3), (records.RELAYED, 0)])
def test_a_worker_that_hangs_up_as_it_dies_is_awaited_for_3_s_at_most(session, due_s):
    round = Round(deadline_s=600, session=session)
    round.reconnect(SLOW, 2.001, inf)
    round.ail(SLOW, records.GONE, 2)
    assert round.sealed(1.9 + due_s, silent=8) == {LEFT_OUT}
    assert not round.sealed(2.05 + due_s, silent=8)
    assert "seats were unknown for longer than the patience" in round.sealed(7.1, unknown=1, silent=7)


def test_a_drain_is_not_waited_for_and_uses_up_no_attempt():
    round = Round()
    round.ail([*SLOW, 20, 21], records.DOUBT, 2)
    assert not round.sealed(2.01, silent=8)
    for worker in 20, 21, 22:
        round.offer(12, worker, at=worker - 19)
    assert not round.sealed(10, running=1, silent=7)


def test_the_dead_owe_nothing_under_any_name():
    round = Round()
    round.ail(SLOW, records.GONE, 2)
    assert not round.sealed(10, silent=8) and not round.sealed(10, waiting=8)
    assert round.sealed(10, running=1, silent=7) == {"seats were owed by workers gone for over 2 s"}
    assert round.sealed(10, unknown=1, silent=7) == {"seats were unknown for longer than the patience"}
    round.troubles.starved.append((1, 20))
    assert not round.sealed(10, unknown=8)


@pytest.mark.parametrize(
    ("stalls", "is_fair"),
    [
        ([[(5, 8.1)]], True),
        ([[(4, 6), (7.5, 9.5)], [(3, 9.6)]], True),
        ([[(6, 8)], [(6.5, 8.9)]], False),
        ([[(5, 8.1)], []], False),
        ([[(1, 6.9)]], False),
    ],
)
def test_patience_is_not_counted_while_the_drills_whole_fleet_stalls(stalls, is_fair):
    round = Round()
    round.ail(SLOW, records.GONE, 2)
    round.stalls = stalls
    assert (not round.sealed(10, unknown=1, silent=7)) == is_fair


def test_a_waiting_seat_dropped_from_the_base():
    round = Round(slow=())
    assert not round.sealed(10, waiting=8)
    assert round.sealed(0.2, unoffered=8) == {"waiting seats were left out of the base"}
    assert round.sealed(0.2, silent=8) == {"seats that no worker had were called silent"}
    assert round.sealed(10, running=8) == {"seats that no worker had were called running"}


@pytest.mark.parametrize(("deadline_s", "is_excuse"), [(2, False), (10, True), (30, True)])
def test_only_a_missed_deadline_that_is_no_shorter_may_have_benched_spare_workers(deadline_s, is_excuse):
    round = Round(slow=(), other_deadline_s=deadline_s)
    missed = 1, 1, 0, -3 - deadline_s, 0, deadline_s * 1000, "short", "deadline", 40
    round.others.append(RoundRow(*missed, quorum=36, fresh=10, owed=30))
    broken = round.sealed(0.2, unoffered=8)
    assert broken == (set() if is_excuse else {"waiting seats were left out of the base"})


def test_no_seat_waits_for_workers_that_do_not_exist():
    round = Round(workers=12, slow=())
    assert not round.sealed(0.2, unoffered=8)
    assert round.sealed(10, waiting=8) == {"seats waited for workers that did not exist"}


def test_a_failed_seat_is_owed_again_while_another_worker_tries_it():
    round = Round(slow=())
    for seat in SLOW:
        round.offer(seat, seat, fails_at=1)
    assert not round.sealed(1.1, failed=8) and not round.sealed(10, waiting=8)
    for seat in SLOW:
        round.offer(seat, seat + 10, at=1.2)
    assert not round.sealed(10, running=8)
    assert round.sealed(2, failed=8) == {LEFT_OUT}


def test_a_seat_has_three_attempts():
    round = Round()
    for worker in 20, 21:
        round.offer(12, worker)
    assert not round.sealed(10, running=8)
    round.offer(12, 22)
    assert round.sealed(10, running=8) == {"a seat went to more workers than it has attempts"}


@pytest.mark.parametrize("has_died", [False, True])
def test_an_attempt_is_used_up_by_a_workers_death_and_not_by_its_gateways(has_died):
    round = Round()
    round.ail([12] * has_died, records.GONE, 1)
    round.reconnect([12], 1.001, inf)
    for worker in 20, 21, 22:
        round.offer(12, worker, at=worker - 15)
    broken = round.sealed(10, running=8)
    assert broken == ({"a seat went to more workers than it has attempts"} if has_died else set())


@pytest.mark.parametrize("has_died", [False, True])
def test_no_round_gives_up_on_a_seat_whose_attempts_were_lost_with_a_node(has_died):
    round = Round(slow=())
    del round.tasks[5:]
    for seat in range(5, 19):
        round.offer(seat, seat + 18, fails_at=1)
    for worker in 17, 18, 19:
        round.offer(19, worker)
    round.fault("kill_node", "b", 1, 9)
    round.reconnect([17, 18, 19], 1.001, inf)
    round.ail([17, 18, 19] * has_died, records.GONE, 1)
    broken = round.sealed(6, failed=14, silent=1, closed_by="exhausted")
    assert broken == (set() if has_died else {"a round gave up on seats that had attempts left"})


@pytest.mark.parametrize(("arrived", "is_held_up"), [(3.005, True), (3.2, False)])
def test_a_task_that_a_frozen_relay_held_up_is_no_fourth_attempt(arrived, is_held_up):
    round = Round(session=records.RELAYED)
    round.relays_down.append((6, 1, 3))  # the machine of workers 24 to 27
    for worker, at in (20, 1.5), (21, 2.5), (24, arrived):
        round.offer(12, worker, at=at)
    broken = round.sealed(10, running=8)
    assert broken == (set() if is_held_up else {"a seat went to more workers than it has attempts"})


def test_a_round_is_exhausted_only_when_no_seat_can_answer():
    round = Round(slow=())
    del round.tasks[5:]
    for seat in range(5, 20):
        round.offer(seat, seat, fails_at=1)
    assert not round.sealed(1.1, failed=15, closed_by="exhausted")
    assert "a round closed before both its quorum and its deadline" in round.sealed(1.1, failed=15)
    for still in "waiting", "unoffered":
        broken = round.sealed(1.1, failed=14, closed_by="exhausted", **{still: 1})
        assert "a round was called exhausted while seats could still answer" in broken
    broken = round.sealed(1.1, failed=14, silent=1, closed_by="exhausted")
    assert broken == {"a round gave up on seats that had attempts left"}
