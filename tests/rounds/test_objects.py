"""What a shard's log keeps of stored objects."""

import asyncio
import itertools
import math

import pytest

from tallyhouse import limits, values
from tallyhouse.aggregates import Collect
from tallyhouse.blobs import Blob, Stub
from tallyhouse.errors import Expired, NotFound, Overloaded, Unavailable
from tallyhouse.model.outcome import Code
from tallyhouse.replica.history.objects import Objects
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, Entry, NewKeys
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.objects import leases, pins
from tallyhouse.rounds.replicated.parts.held import Hold, Lease, Pause, Release, Sweep, held_decoder
from tallyhouse.rounds.replicated.rewind import put_back, rewound
from tallyhouse.wire.calls import ChangeJob
from tallyhouse.wire.history import one_by_one
from tallyhouse.wire.mesh import round_key
from tallyhouse.wire.objects import MARK, Content, Reference, id_in, named_by, references_in
from tallyhouse.wire.pins import NameObjects
from tallyhouse.wire.worker import ERROR
from tests.rounds.bench import Bench
from tests.transfers.rig import blob_of

HOUR, DAY = 3600, 86_400


class Storing(Bench):
    def __init__(self, **fields):
        super().__init__(**{"aggregate": Collect(), "fanout": 1, "late_window": 0} | fields)
        self.machine, self._ids = self.shard.machine, itertools.count()
        self.job = self.machine.jobs[1]

    def lease(self, kind="value", round=0):
        reference = Reference(1, next(self._ids).to_bytes(16), 5, bytes(32)).pack()
        assert isinstance(self.command(Lease(1, round, [(reference, kind)])), int)
        return reference

    def upload(self, kind="value", round=0):
        self.command(Hold(1, round, [reference := self.lease(kind, round)], [], 0))
        return reference

    def releasable(self, in_s=0):
        ids = leases.releasable(self.machine, self.job, self.job.objects, self.now + in_s)
        return [self.job.objects[each].reference for each in ids]

    def finish(self, value=1):
        """The first open round seals and retires, and all that it can is released."""
        outcome = self.send(self.job.sealed + 1, [0], value)
        self.run(3.5)
        self.command(Release(1, list(self.job.objects)))
        return outcome

    def record(self, reference):
        stored = {each.key: each for each in one_by_one(self.machine.records)}
        return stored.get(records.object_key(1, id_in(reference)))

    def lasts_s(self, reference):
        return self.record(reference).expires - self.now


def test_references_are_found_anywhere_in_a_value():
    first, second = (Reference(1, bytes([n]) * 16, 10, b"\n" * 32).pack() for n in (1, 2))
    assert references_in(values.encode({"a": [first], "b": values.Scored(1, second)})) == [first, second]
    assert not references_in(first[:-1])


@pytest.mark.parametrize("offset", range(8))
def test_a_reference_is_found_at_any_place_in_a_long_value(offset):
    reference, padding = Reference(1, bytes(16), 10, bytes(32)).pack(), bytes(100_000)
    assert references_in(bytes(offset) + reference + padding) == [reference]
    assert references_in(bytes(offset) + padding + reference) == [reference]
    assert not references_in(bytes(offset) + reference[:7] + padding)


def test_an_input_may_name_only_a_whole_object_of_its_own_job():
    bench = Storing()
    leased, whole = bench.lease(), Reference.unpack(bench.upload())
    assert isinstance(bench.submit(blob_of(leased)), Expired)
    assert isinstance(bench.submit(blob_of(whole._replace(size=6).pack())), Expired)
    assert isinstance(bench.submit(blob_of(whole._replace(job=2).pack())), NotFound)
    assert isinstance(bench.change(input=values.encode(blob_of(leased)), spec={"every": 1}), Expired)
    inputs = [values.encode(each) for each in (blob_of(whole.pack()), blob_of(leased), "a longer one" * 20)]
    batch = NewKeys(bench.submission(key="k"), list("abc"), inputs, [b"1", b"2", b"3"], [b"h"] * 3)
    assert [type(each) for each in bench.command(batch)] == [int, Expired, int]
    assert bench.job.objects[whole.id].round == 1


def test_only_a_blob_names_an_object_however_deep_it_is():
    data, first, second, part = (Reference(1, bytes([n]) * 16, 1, bytes(32)).pack() for n in range(4))
    stored = Blob(Stub(second, b"", part))
    dump = values.encode(blob_of(data))
    value = [data, values.Scored(1, [dump, values.Weighted({"a": blob_of(first)}, 1)]), MARK, stored]
    assert named_by(values.encode(value)) == [first, second, part]


def test_data_that_looks_like_a_reference_is_taken_as_an_input_and_as_a_result():
    bench, dump = Storing(), values.encode(blob_of(Reference(2, bytes(16), 1, bytes(32)).pack()))
    assert bench.submit(dump) == 1
    assert bench.finish(dump) == [1]


def test_a_mark_in_one_result_does_not_hide_the_object_of_the_next():
    bench = Storing(fanout=2, quorum=1)
    bench.submit()
    made = bench.upload(round=1)
    rows, _ = bench.rows(1, [0, 1], MARK)
    assert bench.deliver(rows, [values.encode(MARK), values.encode(blob_of(made))]) == [1, 1]
    assert bench.job.objects[id_in(made)].is_in_result


def test_a_standing_input_that_no_round_has_had_keeps_its_lease():
    bench = Storing(every=100)
    bench.change(state="paused")
    bench.change(input=values.encode(blob_of(put := bench.upload("put"))))
    bench.change(input=values.encode(0))
    assert (bench.job.opened, bench.releasable(HOUR), bench.releasable(DAY)) == (0, [], [put])


def test_a_seal_says_that_a_worker_is_too_old_for_a_blob():
    bench = Storing(attempts=1)
    bench.submit(blob_of(bench.upload()))
    rows, _ = bench.rows(1, [0], b"")
    rows["kind"] = ERROR
    bench.deliver(rows, [b"Traceback ...\nValueError: malformed value: unknown or oversize extension 5"])
    bench.run(3.5)
    assert "workers of 0.9.0 or later" in bench.seals[0].errors[0]


def test_a_result_that_names_an_unconfirmed_object_gets_no_receipt():
    bench = Storing(attempts=1)
    bench.submit()
    assert bench.finish(blob_of(bench.lease(round=1))) == [Code.WRONG_TYPE]
    assert "did not confirm" in bench.seals[0].errors[0]
    assert not bench.job.objects


@pytest.mark.parametrize(
    ("settings", "input_s", "put_s", "result_s"),
    [
        ({}, HOUR, math.inf, math.inf),
        ({"keep_inputs": True}, math.inf, math.inf, math.inf),
        ({"keep": 100}, 100, DAY, 100),
        ({"keep": 2 * DAY}, HOUR, 2 * DAY, 2 * DAY),
    ],
)
def test_an_object_lasts_for_as_long_as_it_could_be_read_or_named(settings, input_s, put_s, result_s):
    bench = Storing(**settings)
    given, put, abandoned = bench.upload(), bench.upload("put"), bench.upload()
    bench.submit([given, put])
    made, unused = bench.upload(round=1), bench.upload(round=1)
    assert bench.releasable(2 * DAY) == [abandoned]
    assert bench.finish(made) == [1]
    lasts = [bench.lasts_s(each) for each in (given, put, made)]
    assert lasts == pytest.approx([input_s, put_s, result_s], abs=5)
    assert bench.record(unused) is None
    assert list(bench.job.objects) == [id_in(abandoned)]


def test_a_shorter_keep_spares_the_objects_of_a_round_that_had_opened_and_no_later_one():
    bench = Storing()
    bench.submit(given := bench.upload("put"))
    bench.change(spec={"keep": 100})
    bench.finish(first := bench.upload(round=1))
    bench.submit()
    bench.finish(second := bench.upload(round=2))
    assert list(map(bench.lasts_s, (given, first, second))) == pytest.approx([math.inf, math.inf, 100], abs=5)


def test_a_standing_input_holds_its_objects_until_its_last_round_has_gone():
    bench = Storing(every=100)
    bench.change(input=values.encode(standing := bench.upload()), start_in=0.0)
    bench.run(0.6)
    bench.change(input=values.encode(standing))
    bench.finish()
    assert not bench.releasable(2 * DAY)
    bench.change(input=values.encode(0))
    assert bench.releasable() == [standing]


def test_a_replaced_state_goes_before_its_round_ends():
    bench = Storing()
    bench.submit()
    old, blob, new = bench.upload(round=1), bench.upload("blob", 1), bench.upload(round=1)
    pins.note_save(bench.job, 1, new, old + blob, bench.now)
    assert (bench.releasable(leases.REPLACED_S - 1), bench.releasable(leases.REPLACED_S)) == ([], [old])


def test_of_a_sweep_and_a_return_to_memory_only_the_first_takes_effect():
    def racing():
        bench = Storing()
        bench.submit(reference := bench.upload())
        bench.finish()
        turn, found = bench.machine.sweeps.turn, held_decoder.decode(bench.record(reference).body)
        return bench, Sweep(1, [id_in(reference)], turn), Hold(1, 0, [reference], [found], turn)

    bench, sweep, hold = racing()
    assert [type(bench.command(each)) for each in (sweep, hold)] == [int, Unavailable]
    assert isinstance(bench.command(Hold(1, 0, hold.references, [], hold.turn + 1)), Expired)
    bench, sweep, hold = racing()
    assert [type(bench.command(each)) for each in (hold, sweep)] == [int, Unavailable]
    bench.command(Release(1, sweep.ids))
    assert isinstance(bench.command(sweep), Unavailable)


def test_a_driver_leaves_room_for_its_workers_uploads(monkeypatch):
    monkeypatch.setattr(limits, "JOB_OBJECTS", 8)
    bench = Storing()
    bench.submit()

    async def commit(commands):
        return list(map(bench.command, commands))

    def name(round, count):
        call = NameObjects(job=1, round=round, contents=[Content(1, bytes(32))] * count)
        return asyncio.run(Objects(bench.shard, None, commit).answer(call))

    for round, room in (0, 2), (1, 6):
        assert len(set(name(round, room))) == room
        with pytest.raises(Overloaded, match="stored objects in use"):
            name(round, 1)


def test_nothing_is_swept_while_any_backup_runs():
    bench = Storing()
    for pause in Pause(b"a", 60), Pause(b"b", 60), Pause(b"a", 0):
        bench.command(pause)
    machine = snapshot.restore(bytes(snapshot.capture(bench.machine)()))
    answers = (machine.apply(Entry(10, bench.now + s, commands=[Sweep(1, [bytes(16)], 0)])) for s in (50, 60))
    assert [type(answer) for (answer,) in answers] == [Unavailable, int]


def test_rounds_that_a_restore_put_back_keep_a_standing_input_that_is_replaced():
    bench = Storing(every=100, keep=1)
    reference = bench.upload()
    bench.change(input=values.encode(blob_of(reference)), start_in=0)
    bench.run(0.5)
    restored = Machine()
    restored.clock, restored.jobs[1] = bench.now, rewound(bench.machine, bench.job)
    put_back(job := restored.jobs[1], {round_key(1, 1): job.input})
    restored.apply(Entry(FORMAT, bench.now, commands=[ChangeJob(job=1, input=values.encode(0))]))
    assert job.to_reopen == 1 and not leases.releasable(restored, job, job.objects, 2 * DAY)
