"""No call gets a replaced version's seal while a fault may be hiding the workers that replaced it."""

import math

import pytest
from msgspec.structs import replace

from tallyhouse.errors import Conflict, NotFound
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.rounds.leading.presence import splits
from tallyhouse.timers import BEAT_S, LONGEST_GRACE_S
from tallyhouse.wire.calls import ChangeJob, ChooseVersion, Chosen, CreateJob, FindKey, ReadSeals, Seals
from tallyhouse.wire.frames import PROTOCOL, SOURCE_PROTOCOL
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.replica.test_simulated_shard import SPEC, story_of
from tests.replica.test_spools import serials
from tests.sim.system.clients import until_answered
from tests.sim.system.node import Machine

HEAD, FOLLOWER = 1, 2
SETTLED_S = 2 * LONGEST_GRACE_S


class Judge(Machine):
    """A worker that answers each task at once. It does not come back if its connection is lost."""

    def __init__(self, world, version, value=1):
        super().__init__(world, f"{version}-{len(world.network.machines)}")
        hello = Hello(protocol=PROTOCOL, token="", name=self.name, handlers=[(SPEC.handler, version)])
        hello.notes, hello.up_to = True, SOURCE_PROTOCOL
        self._core, self._value = WorkerCore(hello, lambda welcome: None), value
        self._process = self.new_process()
        node = world.nodes[0].name
        world.network.connect(self._process, node, WORKER_PORT, lambda: False, lambda end: end.attach(self))
        world.clock.run(0.5)

    def connection_made(self, end):
        self._end = end
        end.write(self._core.connect(math.inf))
        self._process.call_later(BEAT_S / 2, self._beat)

    def data_received(self, data):
        now = self._process.time()
        for task in self._core.receive(data, now)[0]:
            self._core.finish(task, results.of_value(self._value), now)
        self._end.write(self._core.flush(now))

    def connection_lost(self, error):
        self.leave()

    def leave(self):
        self._process.kill()

    def _beat(self):
        self._end.write(self._core.flush(self._process.time()))
        self._process.call_later(BEAT_S / 2, self._beat)


@pytest.fixture
def story():
    with story_of(0) as story:
        change(story, late="refuse", deadline=10)
        yield story


def change(story, **spec):
    story.call(ChangeJob(job=HEAD, client=b"c", serial=next(serials), spec=spec))


def roll_out(story, value=1):
    """r1 answers the key and leaves. Returns the worker of r2, which has graded nothing."""
    old = Judge(story.world, "r1", value)
    assert story.seal("k").version == "r1"
    story.world.clock.run(1)
    old.leave()
    new = Judge(story.world, "r2")
    story.world.clock.run(SETTLED_S)
    return new


def restart(story, gateways_after_s=0.0):
    """Every node. No worker is back when it returns."""
    for node in story.nodes:
        node.kill(node.parts)
    story.world.clock.run(1)
    for node in story.nodes:
        node.start()
        node.pause([part for part in node.parts if part[0] == "gateway"], gateways_after_s)
    story.until(lambda: story.leader)


def begin(story, call, reply=int):
    node = story.nodes[0]
    return node.front.run(until_answered(node.router.leader, 1, call, reply))


def version_of(story, task, job=HEAD):
    after = story.finish(task) - 1
    return story.call(ReadSeals(job=job, after=after, limit=1, wait=5), Seals).seals[0].version


@pytest.mark.parametrize("is_backlog", [False, True], ids=["submit", "batch"])
@pytest.mark.parametrize("gateways_after_s", [0, 10])
def test_a_submit_waits_for_workers_from_when_they_could_come_back(story, is_backlog, gateways_after_s):
    roll_out(story)
    restart(story, gateways_after_s)
    task = begin(story, replace(story.submit("k"), is_backlog=is_backlog, is_chosen=is_backlog))
    story.world.clock.run(gateways_after_s + 2)
    Judge(story.world, "r2")
    assert version_of(story, task) == "r2"


def test_the_wait_starts_again_under_the_next_leader(story):
    roll_out(story)
    restart(story)
    task = begin(story, story.submit("k"))
    story.world.clock.run(2)
    restart(story)
    story.world.clock.run(2)
    Judge(story.world, "r2")
    assert version_of(story, task) == "r2"


def test_a_straggler_of_the_old_version_does_not_end_the_wait(story):
    roll_out(story)
    change(story, fanout=2, quorum=1, floor=1)
    restart(story)
    story.world.clock.run(1)
    Judge(story.world, "r1")
    task = begin(story, story.submit("k"))
    story.world.clock.run(0.3)
    Judge(story.world, "r2"), Judge(story.world, "r2")
    assert version_of(story, task) == "r2"


def test_it_waits_for_workers_whose_own_connections_broke(story):
    roll_out(story).leave()
    story.world.clock.run(0.5)
    task = begin(story, story.submit("k"))
    story.world.clock.run(1)
    Judge(story.world, "r2")
    assert version_of(story, task) == "r2"


def test_it_waits_until_gateways_have_counted_the_workers_of_a_changed_job(story):
    roll_out(story)
    change(story, needs=["other"])
    story.world.clock.run(SETTLED_S)
    for node in story.nodes:
        node.hold_up([part for part in node.parts if part[0] == "gateway"], 0.2)
    change(story, needs=[])
    run = begin(story, ChooseVersion(job=HEAD, keys=["k"]), Chosen)
    single = begin(story, story.submit("k"))
    assert (story.finish(run).version, version_of(story, single)) == ("r2", "r2")


def test_the_old_versions_short_round_is_no_answer_either(story):
    roll_out(story, value="no number")
    restart(story)
    run = begin(story, ChooseVersion(job=HEAD, keys=["k"]), Chosen)
    single = begin(story, story.submit("k"))
    story.world.clock.run(2)
    Judge(story.world, "r2")
    assert (story.finish(run).version, version_of(story, single)) == ("r2", "r2")


def test_a_follower_waits_too(story):
    story.call(CreateJob(job=FOLLOWER, name="second", spec=replace(SPEC, source="job", deadline=10)))
    roll_out(story)
    restart(story)
    task = begin(story, replace(story.submit("k"), job=FOLLOWER))
    story.world.clock.run(2)
    Judge(story.world, "r2")
    assert version_of(story, task, FOLLOWER) == "r2"


@pytest.mark.parametrize("job", [HEAD, FOLLOWER])
def test_a_lookup_waits_for_the_version_that_the_job_went_back_to(story, job):
    story.call(CreateJob(job=FOLLOWER, name="second", spec=replace(SPEC, source="job", deadline=10)))
    new = roll_out(story)
    assert story.seal("k").version == "r2"
    story.world.clock.run(1)
    new.leave()
    restart(story)
    task = begin(story, FindKey(job=job, key="k"))
    story.world.clock.run(2)
    Judge(story.world, "r1")
    assert version_of(story, task, job) == "r1"


def test_a_job_with_no_workers_gives_its_stored_grades_and_only_calls_in_doubt_wait(story):
    Judge(story.world, "r1")
    assert story.seal("k").version == "r1"
    story.world.clock.run(1)
    restart(story)
    single = begin(story, story.submit("k"))
    run = begin(story, ChooseVersion(job=HEAD, keys=["k"]), Chosen)
    assert story.call(FindKey(job=HEAD, key="k"), int) == 1 and not (single.done() or run.done())
    story.until(lambda: single.done() and run.done(), SETTLED_S)
    assert (single.result(), run.result().version, run.result().for_queue) == (1, "r1", UNDECIDED)


@pytest.mark.parametrize("has_straggler", [False, True])
def test_a_replaced_version_answers_only_a_call_that_names_it_however_long_none_is_served(
    story, has_straggler
):
    roll_out(story)
    change(story, fanout=2, quorum=1, floor=1)
    restart(story)
    if has_straggler:
        Judge(story.world, "r1")
    story.world.clock.run(5 * SETTLED_S)
    chosen = story.call(ChooseVersion(job=HEAD, keys=["k"]), Chosen)
    assert (chosen.version, chosen.is_firm) == ("r2", False)
    with pytest.raises(NotFound, match="read round 1, which ran under version 'r1'"):
        story.call(FindKey(job=HEAD, key="k"), int)
    assert story.call(FindKey(job=HEAD, key="k", version="r1"), int) == 1
    assert story.call(replace(story.submit("k"), version="r1"), int) == 1
    assert story.call(story.submit("k"), int) == 2


def test_a_roll_back_brings_the_grades_back_and_they_outlast_its_workers(story):
    roll_out(story).leave()
    back = Judge(story.world, "r1")
    story.world.clock.run(SETTLED_S)
    back.leave()
    story.world.clock.run(SETTLED_S)
    assert story.call(FindKey(job=HEAD, key="k"), int) == story.call(story.submit("k"), int) == 1


def test_a_job_that_was_given_a_version_has_moved_on_to_it(story):
    old = Judge(story.world, "r1")
    assert story.seal("k").version == "r1"
    old.leave()
    change(story, version="r2")
    with pytest.raises(Conflict, match="read round 1"):
        story.call(FindKey(job=HEAD, key="k", version="r2"), int)
    for version in "r2", None:
        change(story, version=version)
        with pytest.raises(NotFound, match="read round 1"):
            story.call(FindKey(job=HEAD, key="k"), int)


@pytest.mark.parametrize(("has_graded", "version"), [(True, "r2"), (False, "r1")])
def test_a_closed_job_is_read_under_the_last_version_if_that_graded_it(story, has_graded, version):
    roll_out(story)
    assert not has_graded or story.seal("other").version == "r2"
    story.call(ChangeJob(job=HEAD, client=b"c", serial=next(serials), state="closed"))
    assert story.call(ChooseVersion(job=HEAD, keys=["k"]), Chosen).version == version


def test_a_closed_job_gives_the_grades_of_the_version_that_finished_its_queue(story):
    old = Judge(story.world, "r1")
    assert story.seal("k").version == "r1"
    old.leave()
    story.world.clock.run(SETTLED_S)
    assert story.call(replace(story.submit("last"), is_backlog=True, is_chosen=True), int) == 2
    story.call(ChangeJob(job=HEAD, client=b"c", serial=next(serials), state="closed"))
    Judge(story.world, "r2")
    story.world.clock.run(SETTLED_S)
    assert version_of(story, begin(story, FindKey(job=HEAD, key="last"))) == "r2"


def test_a_queued_key_gets_no_second_round_while_the_named_versions_workers_reconnect(story):
    story.call(ChangeJob(job=HEAD, client=b"c", serial=next(serials), state="paused"))
    assert story.call(story.submit("k"), int) == 1
    restart(story)
    task = begin(story, replace(story.submit("k"), version="r1"))
    story.world.clock.run(1)
    Judge(story.world, "r1")
    assert story.finish(task) == 1
    assert story.call(story.submit("other"), int) == 2
    assert story.call(replace(story.submit("other"), version="nobody has this"), int) == 3


@pytest.fixture
def split(story, monkeypatch):
    """A node falls silent for good, and it may have kept its workers."""

    def split():
        monkeypatch.setattr(splits, "may_have_leader", lambda *_: True)
        next(node for node in story.nodes[1:] if node is not story.leader).lose_power()
        story.world.clock.run(2 * SETTLED_S)

    return split


def test_a_submit_waits_for_as_long_as_a_split_may_hide_the_new_version(story, split):
    roll_out(story).leave()
    split()
    run = begin(story, ChooseVersion(job=HEAD, keys=["k"]), Chosen)
    single = begin(story, story.submit("k"))
    story.world.clock.run(2 * SETTLED_S)
    assert story.call(replace(story.submit("k"), version="r1"), int) == 1
    Judge(story.world, "r2")
    assert (story.finish(run).version, version_of(story, single)) == ("r2", "r2")


def test_a_split_holds_up_no_run_of_new_keys(story, split):
    roll_out(story).leave()
    split()
    assert story.call(ChooseVersion(job=HEAD, keys=["new"]), Chosen).version == UNDECIDED


def test_a_split_holds_up_no_job_that_has_never_had_a_version(story, split):
    judge = Judge(story.world, None)
    assert story.seal("k").status == "complete"
    story.world.clock.run(1)
    judge.leave()
    split()
    assert story.call(story.submit("k"), int) == 1
    assert story.call(ChooseVersion(job=HEAD, keys=["k"]), Chosen).version is None


def test_a_split_holds_up_a_grade_from_before_the_job_had_versions(story, split):
    old = Judge(story.world, None)
    assert story.seal("k").status == "complete"
    story.world.clock.run(1)
    old.leave()
    new = Judge(story.world, "r2")
    story.world.clock.run(SETTLED_S)
    assert story.seal("other").version == "r2"
    story.world.clock.run(1)
    new.leave()
    split()
    task = begin(story, story.submit("k"))
    story.world.clock.run(SETTLED_S)
    Judge(story.world, "r2")
    assert version_of(story, task) == "r2"
