"""Starving a node, the starts that this may skip, and the time until service is back."""

import threading
from math import inf, nan
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tallyhouse.drill import scenario
from tallyhouse.drill.audit.findings import Findings, RoundRow
from tallyhouse.drill.audit.live import LiveFigures
from tallyhouse.drill.audit.recovery import longest_recovery_s
from tallyhouse.drill.audit.timing import _scheduled_starts, check_timing
from tallyhouse.drill.audit.truth import Truth
from tallyhouse.drill.faults import declared, outages, starve
from tallyhouse.drill.figures import make_report
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Fault, JobHistory, Logs, Outage, Troubles
from tallyhouse.drill.report import NEVER

SCENARIO = scenario.parse("""
duration_s = 36
[[workers]]
count = 10
work_ms = { median = 10, p99 = 50 }
[[jobs]]
count = 2
fanout = 5
every_s = 2
deadline_s = 2
[[events]]
at_s = 4
do = "starve_node"
target = "all"
share = 0.25
period_s = 2
for_s = 6
[[events]]
at_s = 25
do = "pause_workers"
fraction = 1
for_s = 1
""")
PLAN = Plan(SCENARIO)  # one of its jobs starts a round at each whole second up to 39


def test_a_starved_node_runs_for_its_share_of_each_period_and_is_left_running():
    class Time(threading.Event):
        moment = 4.0

        def now(self):
            return self.moment

        def wait(self, seconds):
            self.moment = min(self.moment + seconds, 9.0)
            return self.moment == 9.0

    time, stops, resumes = Time(), [], []
    starve(
        lambda: stops.append(time.now()), lambda: resumes.append(time.now()), SCENARIO.events[0], time, time
    )
    assert (stops, resumes) == ([4.5, 6.5, 8.5], [6, 8, 9])


def test_starving_every_node_is_no_outage():
    troubles = declared(SCENARIO)
    assert troubles.starved and not troubles.faults and not troubles.outages


def test_an_outage_is_lifted_when_the_first_node_of_a_majority_may_be_back():
    faults = [
        Fault(do="kill_node", node=node, whole=True, start=start, lifted=lifted, end=lifted + 0.5)
        for node, start, lifted in [("a", 1, 9), ("b", 2, 4)]
    ]
    assert outages(faults, 3) == [Outage(2, 4, 4.5)] and not outages(faults, 5)


@pytest.mark.parametrize(
    ("do", "lasts_s", "is_brief"),
    [("pause_node", 1, True), ("pause_node", 3, False), ("kill_node", 0.1, False)],
)
def test_an_outage_is_brief_unless_most_nodes_restarted_or_lost_their_workers(do, lasts_s, is_brief):
    faults = [
        Fault(do="kill_node", node="a", whole=True, start=1, lifted=9, end=9),
        Fault(do=do, node="b", whole=True, start=2, lifted=2 + lasts_s, end=2 + lasts_s),
    ]
    assert [outage.brief for outage in outages(faults, 3)] == [is_brief]


@pytest.mark.parametrize("starves", [False, True])
def test_a_skipped_start_is_a_round_that_never_arrived_unless_the_scenario_starves_a_node(starves):
    plan, found = PLAN if starves else Plan(replace(SCENARIO, events=[])), Findings()
    lost = Fault(do="kill_node", node="a", whole=True, start=0, lifted=40, end=40)
    check_timing(
        JobHistory(plan.jobs[0], [], skipped=20), [], Truth(plan, Logs(), Troubles(faults=[lost])), found
    )
    found.answers_ms.append(500)
    found.rounds.append(RoundRow(1, 1, 0, 1, 500, 500, "complete", "quorum", 5, fresh=5))
    cores = [f"{part}_cores" for part in ("coordinator", "gateway", "replica", "front")]
    measured = dict.fromkeys([*cores, "failover_ms_max", "coordinator_rss_mb", "disk_mb_per_s"], 0.0)
    report = make_report(plan, found, LiveFigures(0, 0, 0), Logs(), measured)
    assert report.promises_broken == 0 and report.skipped_share == pytest.approx(18 / 19)
    expected = (500, 0, 1) if starves else (NEVER, NEVER, 1 / 19)
    assert (report.answer_ms_p50, report.overdue_ms_max, report.complete_share) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("troubles", "broken", "overloaded"),
    [
        (Troubles(), 20, 20),
        (Troubles(starved=[(4, 10)]), 14, 20),  # which excuses the starts from 4 s to 14 s
        (Troubles(outages=[Outage(4, 10, 10)]), 16, 16),
    ],
)
def test_a_start_may_be_skipped_only_near_trouble(troubles, broken, overloaded):
    found = Findings()
    check_timing(JobHistory(PLAN.jobs[0], [], skipped=20), [], Truth(PLAN, Logs(), troubles), found)
    counts = {rule: breach.count for rule, breach in found.breaches.items()}
    assert counts == {"a start was skipped though no node was starved or lost": broken}
    assert [row.status for row in found.rounds] == ["skipped"] * overloaded and not found.answers_ms


@pytest.mark.parametrize(("queued_at", "late_by_s"), [(6.5, 6), (-inf, 0)])
def test_a_seal_dates_its_round_later_only_for_starts_that_had_no_input(queued_at, late_by_s):
    job, found = PLAN.jobs[0], Findings()
    slots = [0, *range(4, 20)]  # three starts passed, and the cluster reported none
    seals = [
        SimpleNamespace(round=number, started=100 + 2 * slot, skipped=0)
        for number, slot in enumerate(slots, 1)
    ]
    history = JobHistory(job, [], queued=[-inf, job.first + queued_at, *[-inf] * 18])
    starts = _scheduled_starts(history, seals, Truth(PLAN, Logs(), Troubles(starved=[(0, 10)])), found)
    assert starts[:3] == [job.first, job.first + 2 + late_by_s, job.first + 4 + late_by_s]
    assert [row.status for row in found.rounds] == ["skipped"] * (late_by_s // 2) and not found.breaches


@pytest.mark.parametrize(
    ("bad", "recovery_s"),
    [
        ({}, 0),
        ({5: "skipped", 7: "short"}, 0),
        ({9: "partial"}, 1),
        ({11: "skipped", 13: "skipped", 15: "short"}, 7),
        ({11: "skipped", 20: "short"}, 1),
        (dict.fromkeys(range(9, 26), "skipped"), 15),
        (dict.fromkeys(range(9, 23), "skipped") | {24: "short"}, 12),
        ({25: "short", 26: "short"}, 2),
        ({26: "missing"}, inf),
        (dict.fromkeys(range(26, 40), "skipped"), inf),
    ],
)
def test_recovery_lasts_until_every_job_has_had_a_good_turn(bad, recovery_s):
    took_ms = {"complete": 500, "partial": 2000, "short": 2000, "skipped": nan, "missing": inf}
    statuses = [bad.get(start, "complete") for start in range(40)]
    rounds = [
        RoundRow(start % 2, 0, 0, start, took_ms[status], took_ms[status], status, "", 5)
        for start, status in enumerate(statuses)
    ]
    assert longest_recovery_s(PLAN, rounds) == recovery_s
