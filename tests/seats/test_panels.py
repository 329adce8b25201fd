"""A panel has so many seats for each tag, and what holds for a round's seats holds for each tag's."""

import msgspec
import pytest

from tallyhouse.aggregates import Sum, Vote
from tallyhouse.errors import Invalid
from tallyhouse.model.explaining.explain import explain
from tallyhouse.model.export import export, verify
from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import digest_of
from tallyhouse.rounds.replicated.specs import changed_spec
from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import FAIL, Bench, counts

PANEL = {"x": 2, "y": 1}


def panel_bench(panel=PANEL, **spec):
    return Bench(fanout=0, panel=panel, **spec)


def spec_of(**fields):
    return JobSpec(**{"handler": "h", "aggregate": Sum(), "deadline": 1, "panel": PANEL} | fields)


def fresh_by_tag(seal):
    return {tag: seats.fresh for tag, seats in seal.panel.items()}


def test_each_tag_gets_its_seats_and_other_workers_get_none():
    bench = panel_bench()
    bench.hire("abcab", work_s=0.01, value=1, tags=["x"])
    bench.hire("cc", work_s=0.01, value=100, tags=["y"])
    others = bench.hire("abc", work_s=0.01, tags=["z"])
    bench.submit(20)
    bench.run(1)
    assert [Sum().read(seal.result, {}) for seal in bench.seals] == [102] * 20
    assert {(seal.status, seal.fanout, seal.floor, seal.eligible) for seal in bench.seals} == {
        ("complete", 3, 2, 7)
    }
    assert not any(worker.tasks for worker in others)


@pytest.mark.parametrize("close", ["auto", "quorum", "decided"])
def test_a_round_waits_for_a_slow_tags_floor_though_it_has_its_quorum(close):
    bench = panel_bench({"x": 4, "y": 1}, quorum=0.5, aggregate=Vote(), close=close)
    bench.hire("abca", work_s=0, value="yes", tags=["x"])
    bench.hire("b", work_s=2, value="no", tags=["y"])
    bench.submit()
    bench.run(1.5)
    assert bench.labels() == {"fresh": 4, "running": 1}
    bench.run(0.6)
    assert [(seal.status, fresh_by_tag(seal)) for seal in bench.seals] == [("complete", {"x": 4, "y": 1})]


def test_a_tag_with_no_workers_makes_the_round_short_on_time_and_is_named():
    bench = panel_bench(deadline=1)
    bench.hire("abcabc", work_s=0, tags=["x"])
    bench.submit()
    bench.run(1)
    [seal] = bench.seals
    assert (seal.status, seal.short_tags, counts(seal)) == ("short", ["y"], {"fresh": 2, "unoffered": 1})
    assert explain(seal, spec_of()).causes[0] == (
        "Tag 'y' fell short, with 0 fresh results from 1 seat and a floor of 1: 1 never offered. "
        "The round could use 0 live workers with that tag."
    )
    assert explain(seal, spec_of()).causes[1].startswith("1 seat never offered: no live worker had tag 'y'")
    assert verify(msgspec.json.decode(msgspec.json.encode(export(seal, Sum(), None)))) == ["digest"]
    assert digest_of(msgspec.structs.replace(seal, panel=None)) != seal.digest


def test_a_tags_worker_that_arrives_late_gets_its_seat():
    bench = panel_bench()
    bench.hire("abc", work_s=0, tags=["x"])
    bench.submit()
    bench.run(1)
    bench.hire("c", work_s=0, tags=["y"])
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_seat_waits_only_while_a_worker_with_its_own_tag_could_take_it():
    bench = panel_bench(every=60)
    bench.job(2, fanout=1, needs=("y",), deadline=60)
    bench.hire("aaab", work_s=0, tags=["x"])
    [busy] = bench.hire("a", tags=["y"], slots=1)
    bench.submit(job=2)
    bench.job(3, fanout=0, panel=PANEL, every=60, input=0)
    bench.run(0.5)
    assert bench.labels(job=3) == {"fresh": 2, "waiting": 1}
    busy.freeze()
    bench.run(2.5)
    assert bench.labels(job=3) == {"fresh": 2, "unknown": 1}
    bench.run(0.6)
    assert bench.labels(job=3) == {"fresh": 2, "unoffered": 1}


def test_a_failed_seat_goes_to_another_worker_with_the_same_tag():
    bench = panel_bench()
    bench.hire("abcabc", work_s=0, tags=["x"])
    bench.hire("a", work_s=0.2, value=FAIL, tags=["y"])
    bench.submit()
    bench.hire("b", work_s=0, value=100, tags=["y"])
    bench.run(0.5)
    [seal] = bench.seals
    assert (Sum().read(seal.result, {}), seal.retried) == (102, 1)


def test_a_second_try_goes_out_while_another_tags_seat_waits_at_the_same_gateway():
    bench = panel_bench()
    bench.job(2, fanout=1, needs=("y",), deadline=60)
    bench.hire("a", tags=["y"], slots=1)
    bench.submit(job=2)
    bench.hire("a", work_s=0.3, value=FAIL, tags=["x"])
    bench.job(3, fanout=0, panel={"x": 1, "y": 1}, every=60, input=0)
    bench.run(0.15)
    bench.hire("a", work_s=0, tags=["x"])
    bench.run(0.5)
    assert bench.labels(job=3) == {"fresh": 1, "waiting": 1}


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_seal_tells_a_seat_that_always_failed_from_one_that_also_lost_a_worker(is_lost):
    bench = panel_bench({"x": 1}, attempts=2, patience=0)
    [first] = bench.hire("a", value=FAIL, tags=["x"])
    bench.submit(key="k")
    bench.hire("b", work_s=0, value=FAIL, tags=["x"])
    bench.witness("a")
    first.freeze() if is_lost else first.answer()
    bench.run(2)
    assert [(seal.failed, seal.panel["x"].interrupted) for seal in bench.seals] == [(1, is_lost)]


def test_a_pool_that_fails_every_input_seals_at_once_and_is_not_benched():
    bench = panel_bench()
    bench.hire("abc", work_s=0, tags=["x"])
    bench.hire("a", work_s=0, value=FAIL, tags=["y"])
    for _ in range(8):
        bench.submit()
    bench.run(1)  # the last two start as probes
    outcomes = [(seal.closed_by, seal.short_tags, seal.failed, seal.elapsed < 0.1) for seal in bench.seals]
    assert outcomes == [("exhausted", ["y"], 1, True)] * 8


def test_a_worker_with_two_tags_counts_once():
    bench = panel_bench({"x": 1, "y": 1}, deadline=1)
    [worker] = bench.hire("a", work_s=0, tags=["x", "y"])
    bench.submit()
    bench.run(1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 1, "unoffered": 1}]
    assert len(worker.tasks) == 1


@pytest.mark.parametrize("common", ["x", "y"])
@pytest.mark.parametrize("node", ["a", "b"])
def test_a_worker_with_two_tags_takes_the_seat_that_no_other_could(common, node):
    bench = panel_bench({"x": 1, "y": 1})
    bench.hire("a", work_s=0, tags=["x", "y"])
    bench.hire(node, work_s=0, tags=[common])
    bench.submit(12)
    bench.run(2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2}] * 12


@pytest.mark.parametrize("with_election", [False, True])
def test_seats_that_workers_bring_to_another_gateway_are_counted_by_tag(with_election):
    bench = panel_bench({"x": 2, "y": 2}, deadline=8)
    workers = bench.hire("a", tags=["x"]) + bench.hire("aa", tags=["y"])
    bench.submit()
    bench.run(0.5)
    bench.nodes["a"].kill()
    if with_election:
        bench.elect()
    for worker in workers:
        worker.connect("b")
    for _ in range(45):
        bench.run(0.1)
        assert bench.labels().keys() <= {"running", "unknown", "unoffered"}
        assert bench.labels().get("unoffered", 0) <= 1
    assert bench.labels() == {"running": 3, "unoffered": 1}
    bench.hire("b", tags=["x"])
    bench.run(0.2)
    assert bench.labels() == {"running": 4}


def test_inputs_wait_for_the_scarcest_tags_slots_and_keep_them_busy():
    bench = panel_bench(deadline=1)
    bench.job(2, fanout=1, needs=("x",))
    bench.hire("abcabc", work_s=0.05, tags=["x"], slots=4)
    bench.hire("ab", work_s=0.5, tags=["y"], slots=1)
    bench.submit(1000, job=2)
    bench.submit(20)
    bench.run(5.8)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 1] == [{"fresh": 3}] * 20


def test_a_round_takes_the_version_that_has_every_tag():
    bench = panel_bench()
    bench.hire("abcabc", work_s=0, version="2", tags=["x"])
    bench.hire("ab", work_s=0, version="1", tags=["x"])
    bench.hire("c", work_s=0, version="1", tags=["y"])
    bench.submit(10)
    bench.run(0.5)
    assert [(seal.version, seal.fresh) for seal in bench.seals] == [("1", 3)] * 10


@pytest.mark.parametrize(
    ("fields", "error"),
    [
        ({"panel": {}}, "at least one tag"),
        ({"panel": {"x": 0}}, "at least 1 seat for 'x'"),
        ({"panel": {"": 1}}, "must be printable"),
        ({"panel": {"x": 65_000, "y": 1}}, "from 1 to 65,000"),
        ({"panel": {f"t{n}": 1 for n in range(65)}}, "64"),
        ({"fanout": 5}, "give only the panel"),
    ],
)
def test_a_bad_panel_is_refused(fields, error):
    with pytest.raises(Invalid, match=error):
        spec_of(**fields)


def test_a_panels_seats_can_change_but_not_its_tags():
    def change(spec, **settings):
        return changed_spec(spec, ChangeJob(job=1, client=b"", serial=1, spec=settings))

    assert change(spec_of(), panel={"y": 3, "x": 2}) == spec_of(panel={"x": 2, "y": 3})
    assert change(spec_of(), deadline=5).panel == PANEL
    for spec, panel in (spec_of(), {"x": 3}), (spec_of(), None), (spec_of(panel=None, fanout=3), PANEL):
        with pytest.raises(Invalid, match="create another job"):
            change(spec, panel=panel)


def test_a_worker_that_is_running_one_tags_seat_keeps_none_of_anothers():
    bench = panel_bench({"x": 4, "y": 4}, quorum=0.8, deadline=4)
    for tag in "xy":
        bench.hire("abc", work_s=0.2, tags=[tag])
    bench.hire("a", tags=["x", "y"])
    bench.submit()
    bench.run(1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 6, "running": 1, "unoffered": 1}]


def test_seats_that_come_in_two_orders_are_not_said_to_wait_before_they_are_tried(capsys):
    bench = panel_bench()
    bench.hire("aa", tags=["x"])
    bench.hire("a", tags=["y"])
    bench.submit()
    assert bench.labels() == {"running": 3}
    assert "waiting" not in capsys.readouterr().out
