"""No stage gives an outdated answer for a key that its source's `keep` or a trim would have it forget."""

import math

import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.errors import NotFound
from tallyhouse.model.job import JobInfo
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.parts.following import Followed, Missed
from tallyhouse.wire.calls import ChangeJob, CreateJob, DescribeJob, FindKey, TrimJob
from tallyhouse.wire.frames import PROTOCOL, SOURCE_PROTOCOL
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.replica.test_simulated_shard import SPEC, story_of
from tests.replica.test_spools import serials
from tests.sim.system.node import Machine

HEAD, SECOND, THIRD = 1, 2, 3


class Answering(Machine):
    """A worker that answers each task at once."""

    def __init__(self, world):
        super().__init__(world, "worker")
        hello = Hello(protocol=PROTOCOL, token="", name="worker", handlers=[(SPEC.handler, None)])
        hello.notes, hello.up_to = True, SOURCE_PROTOCOL
        self._core, self._process = WorkerCore(hello, lambda welcome: None), self.new_process()
        world.network.connect(
            self._process, world.nodes[0].name, WORKER_PORT, lambda: False, lambda end: end.attach(self)
        )

    def connection_made(self, end):
        self._end = end
        end.write(self._core.connect(math.inf))

    def data_received(self, data):
        now = self._process.time()
        for task in self._core.receive(data, now)[0]:
            self._core.finish(task, results.of_value(1), now)
        self._end.write(self._core.flush(now))


@pytest.fixture
def story(monkeypatch):
    monkeypatch.setattr(records, "OUTCOME_MEMORY_S", 0.5)
    with story_of(0) as story:
        Answering(story.world)
        change(story, HEAD, spec={"late": "refuse"})
        for job, name, source in (SECOND, "second", "job"), (THIRD, "third", "second"):
            spec = replace(SPEC, source=source, late="refuse")
            story.call(CreateJob(job=job, name=name, spec=spec))
        yield story


def change(story, job, **fields):
    story.call(ChangeJob(job=job, client=b"c", serial=next(serials), **fields))


def ask(story, key, value):
    story.call(replace(story.submit(key), input=values.encode(value), replace=True))
    story.world.clock.run(1)


def answer(story, job, key):
    try:
        return story.call(FindKey(job=job, key=key), int)
    except NotFound:
        return None


@pytest.mark.parametrize("forgets_by", ["keep", "trim"])
@pytest.mark.parametrize("misses_by", ["close", "cancel", "dropped queue"])
@pytest.mark.parametrize("job", [SECOND, THIRD])
def test_a_stage_that_missed_a_keys_newer_round_gives_no_older_one(story, job, misses_by, forgets_by):
    source = job - 1
    for each in range(HEAD, job) if forgets_by == "keep" else ():
        change(story, each, spec={"keep": 4})
    ask(story, "steady", 0)
    ask(story, "k", 1)
    assert answer(story, THIRD, "k") == 2
    change(story, job, state="closed" if misses_by == "close" else "paused")
    ask(story, "k", 2)
    if misses_by == "cancel":
        change(story, job, cancel=["k"], state="running")
    elif misses_by == "dropped queue":
        change(story, job, cancel=True)
        change(story, job, state="closed")
    story.world.clock.run(1)
    assert [answer(story, each, "k") for each in (job, THIRD)] == [None, None]
    for each in range(HEAD, job) if forgets_by == "trim" else ():
        story.call(TrimJob(job=each, last=story.call(DescribeJob(job=each), JobInfo).sealed))
    story.world.clock.run(8)
    assert [answer(story, each, "steady") for each in (source, THIRD)] == [None, 1]
    assert [answer(story, each, "k") for each in (job, THIRD)] == [None, None]
    for each in range(THIRD, source, -1):
        change(story, each, state="deleted")
    assert answer(story, source, "k") is None


def test_many_cancels_keep_little_state_and_cover_every_missed_round():
    followed, missed = Followed((2,)), [n * n for n in range(1, 300)]
    for number in missed:
        followed = links.with_missed(followed, Missed(2, number, number))
    assert len(followed.missed) == links.MISSED_SPANS
    assert all(map(followed.was_missed, missed)) and not followed.was_missed(missed[-1] - 1)
