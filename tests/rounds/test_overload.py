"""Overload control against a model: one queue, which each round's seats join as its workers finish."""

import itertools
from collections import Counter, deque
from random import Random

import pytest

from tallyhouse.aggregates import Sum
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.starting.capacity import cost_of
from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.leading.surroundings import Surroundings

STEP_S, AHEAD_S, WORK_S, FANOUT = 0.02, 0.1, 0.4, 200


def spec(**fields):
    return JobSpec(handler="h", aggregate=Sum(), fanout=FANOUT, deadline=2, **fields)


class Cluster:
    """Its capacity is in rounds a second. Each periodic job asks for one, and a backlog for `submits`."""

    def __init__(self, capacity, priorities=(), submits=0, submit_priority=0, seed=0):
        self.capacity, self.submits, self.backlog = capacity, submits, spec(priority=submit_priority)
        self.jobs = [spec(every=1.0, priority=priority) for priority in priorities]
        self.control = Overload(Surroundings(lambda name: False), 0.0)
        self.phases = Random(seed).sample(range(len(self.jobs)), len(self.jobs))
        self.due, self.unsealed = [], 0.0
        self.steps, self.queued = itertools.count(1), 0.0
        self.stalled_s = None
        self.at_workers = deque([0] * round(WORK_S / STEP_S))

    def run(self, seconds):
        """Returns the starts of each job in this time, and the worst lag."""
        started, worst_s, period = Counter(), 0.0, round(1 / STEP_S)
        for step in itertools.islice(self.steps, round(seconds / STEP_S)):
            self.queued += self.at_workers.popleft()
            done = min(self.queued, self.capacity * STEP_S)
            self.queued -= done
            lag_s = self.queued / self.capacity
            if self.stalled_s is not None:
                self.stalled_s += STEP_S
                lag_s = self.queued / 125 + self.stalled_s
            worst_s = max(worst_s, lag_s)
            self.control.follow(lag_s, step * STEP_S)
            seals, self.unsealed = divmod(self.unsealed + done, 1)
            self.control.tended(seals, seals * cost_of(self.backlog), has_more=False)
            self.due += [(job, step * STEP_S + AHEAD_S) for job in self.phases[step % period :: period]]
            opened = self.start_periodic(step * STEP_S)
            for _ in range(round(self.submits * STEP_S)):
                if not self.control.holds_back(self.backlog):
                    self.control.started(self.backlog)
                    opened.append("submitted")
            started.update(opened)
            self.at_workers.append(len(opened))
        return started, worst_s

    def start_periodic(self, clock):
        due, self.due, opened = self.due, [], []
        for job, start in sorted(due, key=lambda each: self.control.turn(each[0], self.jobs[each[0]])):
            if self.control.deferral_s(self.jobs[job], clock - start) is not None:
                self.due.append((job, start))
            elif not self.control.sheds(job, self.jobs[job]):
                self.control.started(self.jobs[job])
                opened.append(job)
        return opened


def test_nothing_is_shed_within_capacity():
    started, _ = Cluster(100, [0] * 95).run(20)
    assert set(started.values()) == {20}


def assert_goodput_holds_and_lag_is_bounded(cluster):
    cluster.run(15)
    started, worst_s = cluster.run(30)
    assert started.total() > 0.9 * 100 * 30
    assert worst_s < 0.5


@pytest.mark.parametrize("offered", [150, 200, 400, 800])
@pytest.mark.parametrize("seed", range(40))
def test_periodic_jobs_past_capacity(offered, seed):
    assert_goodput_holds_and_lag_is_bounded(Cluster(100, [0] * offered, seed=seed))


@pytest.mark.parametrize("offered", [150, 200, 400, 800])
def test_a_backlog_past_capacity(offered):
    assert_goodput_holds_and_lag_is_bounded(Cluster(100, submits=offered))


def test_stalls_that_leave_time_to_catch_up_do_not_wear_the_rate_down():
    """Each is lag, but the cluster is not doing all that it can, and its throughput is not its capacity."""
    cluster, started = Cluster(100, [0] * 400), 0
    cluster.run(15)
    for _ in range(30):
        cluster.capacity, cluster.stalled_s = 1e-9, 0.0
        started += cluster.run(0.2)[0].total()
        cluster.capacity, cluster.stalled_s = 125, None
        started += cluster.run(0.8)[0].total()
    assert started > 0.9 * 100 * 30


def test_a_cluster_that_gets_a_little_faster_finds_its_new_capacity_without_a_flood():
    cluster, capacity = Cluster(100, [0] * 800), 130
    cluster.run(15)
    cluster.capacity = capacity
    started, worst_s = cluster.run(10)
    assert started.total() > 0.9 * capacity * 10
    assert worst_s < 0.5


def defers(control, job, late_s):
    return control.deferral_s(job, late_s) is not None


def test_starts_are_deferred_while_it_is_unsure_and_for_a_third_of_their_deadline_at_most():
    control, job = Overload(Surroundings(lambda name: False), 0.0), spec(every=1.0)
    control.follow(0.5, 0.2)
    assert defers(control, job, 0.1) and not defers(control, job, 0.68)
    control.follow(0.01, 0.22)
    assert not defers(control, job, 0.1) and not control.sheds(1, job)
    for entry in range(1, 4):
        control.follow(0.7, 0.22 + entry * 0.2)
    assert control.is_on and not defers(control, job, 0.1)


@pytest.mark.parametrize(("has_more", "openings"), [(True, 38), (False, 200)])
def test_a_leader_that_cannot_tend_its_rounds_opens_about_as_many_as_it_seals(has_more, openings):
    control, opened = Overload(Surroundings(lambda name: False), 0.0), 0
    control.tended(30, 30 * cost_of(spec()), has_more)
    while opened < 200 and not control.holds_back(spec()):
        control.started(spec())
        opened += 1
    assert opened == openings


def test_jobs_of_one_priority_skip_equal_shares():
    cluster = Cluster(100, [0] * 200)
    cluster.run(15)
    started, _ = cluster.run(30)
    assert len(started) == 200
    assert max(started.values()) - min(started.values()) <= 3


def test_the_lowest_priority_is_shed_first_and_only_it_is_told_why():
    cluster = Cluster(100, [1, 0, 0, 0, 0] * 40)
    cluster.run(15)
    started, _ = cluster.run(30)
    assert {started[job] for job in range(0, 200, 5)} == {30}
    assert cluster.control.explain(0, cluster.jobs[0]) == ""
    assert "of this job's starts are skipped" in cluster.control.explain(1, cluster.jobs[1])


def test_a_job_that_asks_for_little_skips_nothing_beside_one_that_asks_for_much():
    cluster = Cluster(100, [0] * 200)
    cluster.jobs.append(spec(every=10.0))
    cluster.run(15)
    for start in range(15, 115, 10):
        cluster.due.append((200, start + AHEAD_S))
        assert cluster.run(10)[0][200] == 1
    assert cluster.control.explain(0, cluster.jobs[0])


def test_a_backlog_leaves_periodic_jobs_their_half():
    cluster = Cluster(100, [0] * 30, submits=400)
    cluster.run(15)
    started, _ = cluster.run(30)
    assert started.pop("submitted") > 0.8 * 70 * 30
    assert set(started.values()) == {30}


def test_an_urgent_backlog_goes_ahead_of_periodic_jobs():
    cluster = Cluster(100, [0] * 200, submits=50, submit_priority=1)
    cluster.run(15)
    assert cluster.run(30)[0]["submitted"] > 0.85 * 50 * 30


@pytest.mark.parametrize("capacity", [1, 10, 50])
def test_full_service_is_back_within_4_s(capacity):
    cluster = Cluster(capacity, [0] * 100)
    cluster.run(20)
    cluster.capacity = 300
    cluster.run(4)
    assert not cluster.control.is_on


def test_service_comes_back_on_a_host_that_is_never_quite_calm():
    cluster, random = Cluster(1, [0] * 100), Random(0)
    cluster.run(20)
    for step in itertools.islice(cluster.steps, round(4.5 / STEP_S)):
        cluster.control.follow(random.expovariate(1 / 0.05), step * STEP_S)
    assert not cluster.control.is_on


def test_a_new_leader_starts_rounds_only_as_those_that_it_inherited_seal():
    cluster = Cluster(100, [0] * 400)
    cluster.run(15)
    cluster.control = Overload(cluster.control._kept, 15.0, unled_s=0.2)
    started, worst_s = cluster.run(3)
    assert started.total() == pytest.approx(300, rel=0.05) and worst_s < 0.5


def test_starts_stop_with_the_seals_though_no_lag_shows():
    cluster, opened = Cluster(100, [0] * 400), []
    cluster.run(15)
    for step in itertools.islice(cluster.steps, 50):
        cluster.control.follow(cluster.control.lag_s, step * STEP_S)
        cluster.due += [(job, step * STEP_S) for job in range(step % 50, 400, 50)]
        opened += cluster.start_periodic(step * STEP_S)
    assert len(opened) < 5


def test_a_load_far_beyond_what_has_been_carried_does_not_open_far_ahead():
    cluster = Cluster(1000, [0] * 400)
    assert not defers(cluster.control, cluster.jobs[0], -0.4)
    cluster.run(0.4)
    assert defers(cluster.control, cluster.jobs[0], -0.4)
    assert not defers(cluster.control, cluster.jobs[0], -0.1)
    cluster.run(3)
    assert not cluster.control.is_strained


def test_jobs_that_all_start_at_one_moment_stay_shed_between_their_bursts():
    cluster = Cluster(100)
    cluster.jobs = [spec(every=2.0)] * 400
    for start in range(0, 40, 2):
        cluster.due += [(job, start + AHEAD_S) for job in range(400)]
        started, worst_s = cluster.run(2)
        assert start < 10 or (worst_s < 2 and started.total() > 20)


def test_a_lag_that_shedding_cannot_cure_does_not_close_the_window():
    cluster = Cluster(1000, [0] * 100)
    follow = cluster.control.follow
    cluster.control.follow = lambda lag_s, clock: follow(0.4, clock)
    cluster.run(30)
    assert cluster.run(10)[0].total() > 0.06 * 100 * 10


def test_a_new_leader_does_not_take_the_load_that_it_inherits_for_a_surge():
    control, job = Overload(Surroundings(lambda name: False), 0.0, 0.2, 200_000), spec(every=1.0)
    control.started(job, 200)
    assert not control.is_strained


@pytest.mark.parametrize(
    ("commits_s", "is_on"), [([0.49, 0.02, 0.02, 0.02], False), ([0.49, 0.3, 0.02], True)]
)
def test_slow_commits_are_no_overload_if_the_log_catches_up_after_each(commits_s, is_on):
    control, clock, was_on = Overload(Surroundings(lambda name: False), 0.0), 0.0, False
    for took_s in [0.02] * 3 + commits_s * 10:
        clock += took_s
        control.lag.committed(took_s, clock)
        control.follow(0.0, clock)
        was_on |= control.is_on
    assert was_on == is_on


@pytest.mark.parametrize("commits_s", [[0.5, 0.9, 0.7], [0.9], [0.002, 0.3, 0.6]])
@pytest.mark.parametrize(
    ("share", "is_starved", "is_on"), [(1, False, False), (0, False, True), (1, True, True)]
)
def test_commits_are_no_overload_while_syncs_explain_their_time(commits_s, share, is_starved, is_on):
    kept = Surroundings(lambda name: False, is_starved=lambda: is_starved, hardware_s=lambda: share * took_s)
    control, clock, was_on = Overload(kept, 0.0), 0.0, False
    for took_s in [0.002] * 3 + commits_s * 10:
        clock += took_s
        control.lag.committed(took_s, clock)
        control.follow(0.0, clock)
        was_on |= control.is_on
    assert was_on == is_on


@pytest.mark.parametrize(("waited_s", "is_on"), [(0.9, False), (1.6, True)])
def test_work_that_only_waits_for_a_slow_commit_is_no_overload(waited_s, is_on):
    control = Overload(Surroundings(lambda name: False, hardware_s=lambda: 1.0), 0.0)
    for entry in range(1, 20):
        control.follow(waited_s, entry * 0.5, turn_s=waited_s)
    assert control.is_on == is_on


@pytest.mark.parametrize(
    ("deadline_s", "gateways_s", "onset_s"),
    [(2, 0, 0.5), (15, 0, 1), (45, 0, 3), (600, 0, 3), (45, 0.6, 0.5)],
)
def test_a_leaders_own_lag_may_last_in_proportion_to_its_shortest_deadline(deadline_s, gateways_s, onset_s):
    control = Overload(Surroundings(lambda name: False), 0.0)
    control.lag.suit(deadline_s)
    for step in range(1, 200):
        control.follow(gateways_s, step * STEP_S, turn_s=0.6)
        if control.is_on:
            break
    assert onset_s <= step * STEP_S < onset_s + 0.2


def test_a_disk_that_is_always_slow_sheds_nothing():
    control = Overload(Surroundings(lambda name: False), 0.0)
    for entry in range(1, 100):
        control.lag.committed(0.45, entry * 0.45)
        control.follow(0.0, entry * 0.45)
    assert not control.is_on


@pytest.mark.parametrize(("unled_s", "is_on"), [(1.0, True), (4.0, False)])
def test_shedding_outlasts_an_election_but_not_an_outage(unled_s, is_on):
    kept = Surroundings(lambda name: False, start_rate=1000, pressure=0.7)
    assert Overload(kept, 0.0, unled_s).is_on == is_on


def test_stalls_on_either_side_of_an_outage_do_not_add_up():
    kept = Surroundings(lambda name: False, pressure=0.45)
    control = Overload(kept, 0.0, unled_s=1.0)
    control.follow(0.7, 0.7)
    assert not control.is_on


def test_a_backlog_and_periodic_jobs_that_each_want_everything_get_half_each():
    cluster = Cluster(100, [0] * 200, submits=400)
    cluster.run(15)
    started, _ = cluster.run(30)
    assert started["submitted"] / started.total() == pytest.approx(0.5, abs=0.03)


def test_a_way_to_the_majority_that_gets_longer_for_good_is_soon_no_lag():
    control, clock = Overload(Surroundings(lambda name: False), 0.0), 0.0
    for took_s in [0.002] * 100 + [0.2] * 40:
        clock += took_s
        control.follow(0.0, clock)
        control.lag.committed(took_s, clock)
    assert not control.is_on and control.lag_s < 0.01


@pytest.mark.parametrize(("spoke_until_s", "is_on"), [(0.0, False), (0.3, True)])
def test_a_freeze_that_finds_the_gateways_behind_is_no_overload(spoke_until_s, is_on):
    """They had thawed for a moment. Lag that built pressure while they spoke is an overload, though."""
    control = Overload(Surroundings(lambda name: False), 0.0)
    for step in range(1, 101):
        control.follow(1.0, step * STEP_S, max(0.0, step * STEP_S - spoke_until_s))
    assert control.is_on
    control.follow(0.0, 101 * STEP_S, 0.0)
    assert control.is_on == is_on
