"""A call takes effect at most once, and no copy of it undoes a later call. The copies are sent by hand."""

import asyncio
import contextlib
import json
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

import tallyhouse as th
from tallyhouse.errors import Unavailable
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ChangeJob, Submit, SubmitMany
from tallyhouse.wire.transport.link import Link
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


class Wire:
    """Keeps each submit and change that this process sends, and can fail the next one."""

    def __init__(self, client, monkeypatch):
        self._client, self.sent, self.fault = client, [], None
        send = Link.call

        async def call(link, call, *rest):
            if not isinstance(call, Forward) or not isinstance(call.call, Submit | SubmitMany | ChangeJob):
                return await send(link, call, *rest)
            self.sent.append(call)
            fault, self.fault = self.fault, None
            if fault is None:
                return await send(link, call, *rest)
            await fault(lambda: send(link, call, *rest))
            raise Unavailable("the node failed")

        monkeypatch.setattr(Link, "call", call)

    def take(self):
        sent, self.sent = self.sent, []
        return sent

    def deliver(self, copies):
        for copy in copies:
            with contextlib.suppress(th.TallyhouseError):
                self._client.call(copy, object)

    def delay_next(self):
        self.fault = lambda send: asyncio.sleep(0)

    def delay_all(self):
        async def fault(send):
            self.fault = fault

        self.fault = fault

    def lose_next_reply(self, meanwhile):
        async def fault(send):
            self.fault = fault  # in case this attempt is refused
            await send()
            self.fault = None
            await asyncio.to_thread(meanwhile)

        self.fault = fault


@pytest.fixture
def wire(client, monkeypatch):
    return Wire(client, monkeypatch)


@pytest.fixture
def job(crew):
    crew.hire(lambda task, _: task.input, 1)
    return crew.job(th.Sum(), fanout=1, deadline=10, paused=True)


def outcome(job):
    """What each round was worth, or None if it was withdrawn."""
    job.resume()
    job.close()
    return [None if seal.cancelled else seal.value for seal in job.seals(timeout=20)]


@pytest.mark.parametrize("keys", [None, ["k"]])
def test_a_copy_of_a_submit_does_not_bring_back_a_withdrawn_input(job, wire, keys):
    job.submit(1, key="k")
    job.submit(1, key="k")  # which logs nothing
    copies = wire.take()
    job.cancel(keys)
    wire.deliver(copies)
    assert outcome(job) == [None]


def test_a_copy_of_a_replace_does_not_undo_a_later_one(job, wire):
    job.submit(1, key="k", replace=True)
    job.cancel(["k"])
    job.submit(2, key="k", replace=True)
    job.submit(3, key="k", replace=True)
    wire.deliver(reversed(wire.take()))
    assert outcome(job) == [None, 2, 3] and job.seal(key="k").value == 3


def test_a_copy_of_a_cancel_spares_later_inputs(shared, job, wire):
    job.submit(1, key="old")
    job.cancel()
    copies = wire.take()
    job.submit(2, key="new")
    for _ in range(40):
        with th.connect(shared.profile()) as other:
            other.job(job.name).pause()
    wire.deliver(copies)
    assert outcome(job) == [None, 2]


def test_a_change_that_timed_out_does_not_undo_another_drivers(shared, job, wire):
    with th.connect(shared.profile(), timeout=2) as other:
        wire.delay_all()
        with pytest.raises(TimeoutError):
            other.job(job.name).update(deadline=1)
    copies, wire.fault = wire.take(), None
    job.update(deadline=7)
    wire.deliver(copies)
    assert copies and job.info().spec.deadline == 7


def test_changes_that_wait_their_turn_keep_to_the_timeout(shared, job, wire):
    async def main():
        async with th.aio.connect(shared.profile(), timeout=2) as client:
            mine = await client.job(job.name)
            wire.delay_all()
            async with asyncio.timeout(20):  # one after another, they would take 100 s
                return await asyncio.gather(*(mine.pause() for _ in range(50)), return_exceptions=True)

    assert set(map(type, asyncio.run(main()))) == {TimeoutError}


def test_a_replace_that_timed_out_does_not_undo_one_that_found_its_input_in_place(shared, job, wire):
    job.submit(1, key="k")
    with th.connect(shared.profile(), timeout=2) as other:
        wire.delay_all()
        with pytest.raises(TimeoutError):
            other.job(job.name).submit(2, key="k", replace=True)
    copies, wire.fault = wire.take(), None
    job.submit(1, key="k", replace=True)
    wire.deliver(copies)
    assert outcome(job) == [1]


def test_a_copy_of_a_refused_submit_is_refused_too(job, wire):
    wire.delay_next()
    with pytest.raises(th.Conflict):
        job.submit(2, after=1)
    copies = wire.take()
    job.submit(1)
    wire.deliver(copies)
    assert outcome(job) == [1]


def test_a_resend_that_crosses_another_drivers_cancel_gets_its_first_round(client, job, wire):
    wire.lose_next_reply(client.job(job.name).cancel)
    assert job.submit(1, key="k").round == 1
    assert outcome(job) == [None]


def test_a_resend_that_crosses_another_drivers_replace_does_not_replace_again(client, job, wire):
    other = client.job(job.name)
    for value in 1, 2:
        other.submit(value, key="k", replace=True)
    for value, others, number in (1, 3, 1), (4, 5, 4):  # back to an old round, and a new one
        wire.lose_next_reply(lambda others=others: other.submit(others, key="k", replace=True))
        assert job.submit(value, key="k", replace=True).round == number
        assert job.progress(key="k").round == job.info().submitted
    assert outcome(job) == [1, 2, 3, 4, 5]


def test_a_resent_batch_ends_on_its_last_input_for_a_key(job, wire):
    job.resume()
    job.submit(1, key="k").result(20)
    wire.lose_next_reply(lambda: None)
    seals = job.map([("k", 1), ("k", 2), ("k", 3)], replace=True)
    assert [seal.value for seal in seals] == [1, 2, 3]
    wire.deliver(wire.take())
    assert job.seal(key="k").value == 3 and job.info().submitted == 3


def test_drivers_that_contend_all_get_through(client, job):
    def drive(number):
        mine = client.job(job.name)
        mine.update(weight=number + 1)
        return mine.submit(number, key="k", replace=True).round

    with ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(drive, range(24))) == list(range(1, 25))


@pytest.mark.parametrize("call", ["set_input", "submit", "map"])
def test_a_call_that_is_slower_than_another_drivers_changes_gets_its_turn(shared, crew, wire, call):
    crew.hire(lambda task, _: 1, 1)
    periodic = {"every": 60, "input": 0} if call == "set_input" else {}
    job, changes = crew.job(th.Sum(), fanout=1, deadline=20, **periodic), []

    async def drive():
        async with (
            th.aio.connect(shared.profile(), timeout=20) as far,
            th.aio.connect(shared.profile()) as near,
        ):
            slow, quick = await far.job(job.name), await near.job(job.name)
            send, loop = slow._forward, asyncio.get_running_loop()

            async def overtaken(sent, *rest, **options):
                if isinstance(sent, Submit | ChangeJob) or getattr(sent, "submits", None):
                    changes.append(loop.create_task(quick.set_input(1) if periodic else quick.cancel(["k"])))
                    await asyncio.wait(changes[-1:], timeout=0.5)
                return await send(sent, *rest, **options)

            slow._forward = overtaken
            calls = {"set_input": lambda: slow.set_input(2), "submit": lambda: slow.submit(2, key="k")}
            with contextlib.suppress(th.Cancelled):  # by the change that had waited
                await calls.get(call, lambda: anext(slow.map({"k": 2})))()
            await asyncio.gather(*changes)

    asyncio.run(drive())
    assert len(changes) < 10 and (call == "set_input" or job.info().submitted == 1)


@pytest.mark.parametrize("call", ["submit", "map"])
def test_a_slow_replace_gets_its_turn_beside_a_driver_that_keeps_replacing_its_key(shared, crew, call):
    crew.hire(lambda task, _: task.input, 1)
    name, uploads = crew.job(th.Sum(), fanout=1, deadline=20).name, []

    async def drive():
        async with (
            asyncio.timeout(60),
            th.aio.connect(shared.profile()) as far,
            th.aio.connect(shared.profile()) as near,
        ):
            slow, quick = await far.job(name), await near.job(name)
            send, replaced, is_done = slow._forward, asyncio.Semaphore(0), False

            async def keep_replacing():
                number = 0
                while not is_done:
                    await quick.submit(number := number + 1, key="k", replace=True)
                    replaced.release()

            async def overtaken(sent, *rest, **options):
                nonlocal replaced
                if isinstance(sent, Submit) or getattr(sent, "submits", None):
                    uploads.append(sent)
                    assert len(uploads) < 10
                    replaced = asyncio.Semaphore(0)
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(0.5):
                            for _ in range(3):
                                await replaced.acquire()
                return await send(sent, *rest, **options)

            slow._forward, rival = overtaken, asyncio.create_task(keep_replacing())
            if call == "submit":
                seal = await (await slow.submit(-1, key="k", replace=True)).result()
            else:
                [seal] = [seal async for seal in slow.map({"k": -1}, replace=True)]
            is_done = True
            await rival
            return seal.value

    assert asyncio.run(drive()) == -1


def test_ctrl_c_spares_what_another_driver_has_submitted_too(shared, job, tmp_path):
    job.update(version="*")
    job.submit(-1, key="0")  # the run's record is a conflict
    file = tmp_path / "in.jsonl"
    file.write_text("".join(json.dumps({"id": str(n)}) + "\n" for n in range(4)))
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, file, "--key", "id"]
    with subprocess.Popen(
        [*command, "--profile", shared.profile("client")],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.default_int_handler),
    ) as run:
        try:
            eventually(lambda: job.info().submitted == 4, 60)
            assert job.submit({"id": "2"}, key="2").round == 3
        finally:
            run.send_signal(signal.SIGINT)
        assert run.wait(30) == 130
    job.resume()
    assert [job.seal(n).cancelled for n in (1, 2, 3, 4)] == [False, True, False, True]


def test_cancels_that_wait_together_go_together(shared, job, wire):
    async def main():
        async with th.aio.connect(shared.profile()) as client:
            mine = await client.job(job.name)
            await asyncio.gather(*(mine.submit(n, key=str(n)) for n in range(200)))
            wire.take()
            await asyncio.gather(*(mine.cancel([str(n)]) for n in range(1, 200)))

    asyncio.run(main())
    assert len(wire.take()) < 20
    assert sorted(outcome(job), key=str) == [0] + [None] * 199


def test_keys_follow_their_callers_whatever_becomes_of_the_copies(client, job, wire):
    """Two drivers take turns. A key's inputs are listed as it was given them, with their rounds."""
    random, drivers = Random(0), [job, client.job(job.name)]
    given, copies, submitted, sealed = {"a": [], "b": []}, [], 0, 0
    for _ in range(150):
        driver, key, value = random.choice(drivers), random.choice("ab"), random.randrange(4)
        random.choice([wire.delay_next, lambda: wire.lose_next_reply(lambda: None), lambda: None])()
        if (choice := random.random()) < 0.2:
            driver.cancel([key])
            given[key] = [each for each in given[key] if each[1] <= sealed]
        elif choice < 0.25:
            driver.resume()
            sealed = submitted and driver.seal(submitted).round
            driver.pause()
        else:
            replace, number = choice < 0.8, dict(given[key]).get(value)
            if number is None and given[key] and not replace:
                with pytest.raises(th.Conflict):
                    driver.submit(value, key=key)
            else:
                submitted += number is None
                assert driver.submit(value, key=key, replace=replace).round == (number or submitted)
                if replace or number is None:
                    given[key].append((value, number or submitted))
        copies, wire.fault = copies + wire.take(), None
        wire.deliver(random.sample(copies, min(3, len(copies))))
        wire.take()
        assert job.info().submitted == submitted
        if given[key]:
            number = given[key][-1][1]
            assert (job.seal(key=key) if number <= sealed else job.progress(key=key)).round == number
