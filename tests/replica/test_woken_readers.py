import asyncio
from types import SimpleNamespace

from tallyhouse.replica.history.reads import Reads
from tallyhouse.wire.calls import ReadSeals, Seals
from tests.front.test_readers import Loop
from tests.replica.test_spools import change, paused_story, queue
from tests.replica.test_withdrawn import give_up


def test_a_reader_is_woken_when_rounds_that_settled_as_withdrawn_have_their_turn():
    with paused_story(in_memory=2000) as story:
        queue(story, 1)
        give_up(story, [f"w{n}" for n in range(900)])
        change(story, cancel=["k1"])
        began = story.world.clock.now
        assert story.call(ReadSeals(job=1, after=900, wait=20), Seals).seals
        assert story.world.clock.now - began < 5


def test_thousands_of_idle_readers_are_not_gone_through_at_each_entry_and_none_is_forgotten():
    jobs = {id: SimpleNamespace(sealed=0, ended=False, following=None) for id in range(5000)}
    machine = SimpleNamespace(jobs=jobs, trace=0)
    reads = Reads(SimpleNamespace(machine=machine, leader=True), None, None, None)
    compared, counts_of = [], reads._counts_of

    async def read_through_a_second_of_entries():
        calls = (ReadSeals(job=id, after=0, wait=20) for id in jobs)
        readers = [asyncio.create_task(reads._next(call)) for call in calls]
        await asyncio.sleep(0)
        reads._counts_of = lambda id: compared.append(id) or counts_of(id)
        for entry in range(1, 102):
            await asyncio.sleep(0.01)
            machine.trace, jobs[7].ended = entry, entry == 101
            reads.sealed([])
        await asyncio.sleep(0.11)
        return [id for id, reader in enumerate(readers) if reader.done()]

    with asyncio.Runner(loop_factory=Loop) as runner:
        assert runner.run(read_through_a_second_of_entries()) == [7]
    assert len(compared) <= 12 * len(jobs)
