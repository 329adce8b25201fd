"""Records one short drill on a real cluster, plants faults in that record, and sees each one caught."""

import json
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.drill import records
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.job import audit_job
from tallyhouse.drill.audit.live import audit_live
from tallyhouse.drill.audit.seals import list_hash
from tallyhouse.drill.audit.spans import Spans, spells_of
from tallyhouse.drill.audit.truth import STALE_S, Truth
from tallyhouse.drill.crew import ORDERS_FILE, Orders, restore
from tallyhouse.drill.part import load_logs
from tallyhouse.drill.plan import Plan
from tallyhouse.model.outcome import Code

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("drill-audit")]

AGGREGATES = ("sum", "stats", "histogram", "vote", "top_k", "collect", "vector_mean")
JOB = "[[jobs]]\ncount = 1\nfanout = 40\nevery_s = 0.5\ndeadline_s = 3\nlate = 'carry'\naggregate = '{}'\n"
SCENARIO = f"""
seed = 1
warmup_s = 1
duration_s = 5
[[workers]]
count = 100
work_ms = {{ median = 100, p99 = 500 }}
error_rate = 0.02
resend_rate = 0.2
{"".join(map(JOB.format, AGGREGATES))}
[[events]]
at_s = 1
do = "kill_workers"
fraction = 0.3
[expect]
answer_ms_p50 = {{ max = 1 }}
"""
ROUND = 2  # it seals before the deaths


@pytest.fixture(scope="module")
def drill(tmp_path_factory):
    folder = tmp_path_factory.mktemp("drill")
    (folder / "s.toml").write_text(SCENARIO)
    command = ["drill", "s.toml", "--report", "report.json", "--rounds", "rounds.csv", "--keep", "kept"]
    run = subprocess.run(
        [sys.executable, "-m", "tallyhouse", *command], cwd=folder, capture_output=True, text=True
    )
    assert (folder / "report.json").exists(), run.stdout + run.stderr
    return folder, run


@pytest.fixture
def kept(drill):
    return drill[0] / "kept"


@pytest.fixture
def truth(kept):
    plan = Plan(restore(kept / ORDERS_FILE, Orders).scenario)
    return Truth(plan, load_logs(kept), restore(kept / "troubles.msgpack", records.Troubles))


@pytest.fixture
def history(kept):
    return records.load_history(kept / "job-0.msgpack")


def broken(history, truth):
    return {breach.rule: breach.promise for breach in audit_job(history, truth).breaches.values()}


def reseal(history, number=ROUND, **changes):
    """Change a seal everywhere alike, as a leader with a bug would."""
    for seals in *history.copies.values(), history.readings[0].seals:
        seals[number - 1] = replace(seals[number - 1], **changes)


def relist(history, number, rows):
    history.contributors[number] = rows
    for hashes in history.list_hashes.values():
        hashes[number] = list_hash(rows)
    fresh = int((rows["origin"] == number).sum())
    reseal(history, number, contributors=list_hash(rows), fresh=fresh, late=len(rows) - fresh)


def first_task(history, chosen):
    return np.flatnonzero(chosen & (history.tasks["flags"] == 0))[0]


def test_the_report_is_written_though_a_bound_is_missed(drill):
    folder, run = drill
    report = json.loads((folder / "report.json").read_text())
    assert report["promises_broken"] == 0, run.stdout
    assert run.returncode == 1 and "bounds missed: answer_ms_p50" in run.stdout
    assert None not in report.values()
    assert report["rounds"] == 70 and 150 < report["answer_ms_p50"] < 1500
    assert 0.9 < report["tasks_per_seat"] < 1.2 and report["disk_mb_per_s"] > 0
    assert len((folder / "rounds.csv").read_text().splitlines()) > 70


def test_the_record_is_clean_and_has_resends(history, truth):
    found = audit_job(history, truth)
    assert not found.breaches
    assert found.totals["resends"] > 20 and found.totals["late_counted"] > 5
    assert sorted(history.copies) == ["a", "b", "c"]


def test_a_lost_receipt(history, truth):
    relist(history, ROUND, history.contributors[ROUND][:-1])
    assert broken(history, truth)["a receipt names a round that does not hold the result"] == 1


def test_a_double_count(history, truth):
    again = history.contributors[ROUND][-1:]
    relist(history, ROUND + 1, np.concatenate([again, history.contributors[ROUND + 1]]))
    assert broken(history, truth)["a seat was counted twice"] == 1


def test_a_worker_counted_for_two_seats(history, truth):
    rows = history.contributors[ROUND].copy()
    rows["worker"][-1] = rows["worker"][-2]
    relist(history, ROUND, rows)
    found = broken(history, truth)
    assert found["a worker was counted twice for one origin"] == 1
    assert found["a seal holds a result that its worker never sent"] == 1


@pytest.mark.parametrize(
    ("outcome", "rule"),
    [
        (Code.TOO_OLD, "a refused result is in a seal"),
        (Code.TOO_OLD, "a refusal gave a reason that was not so"),
        (Code.HANDLER_ERROR, "a refusal gave a reason that was not so"),
        (Code.UNKNOWN, "an outcome was forgotten too soon"),
        (ROUND + 1, "a receipt names a round that does not hold the result"),
    ],
)
def test_a_false_outcome(history, truth, outcome, rule):
    history.tasks["outcome"][first_task(history, history.tasks["outcome"] == ROUND)] = outcome
    assert rule in broken(history, truth)


@pytest.mark.parametrize("is_the_same_worker", [True, False])
def test_a_second_run_of_a_failed_seat_that_is_told_of_the_failure(history, truth, is_the_same_worker):
    tasks = history.tasks
    again = tasks[(tasks["flags"] == records.FAILED) & (tasks["outcome"] == Code.HANDLER_ERROR)][:1].copy()
    again["flags"], again["worker"] = 0, (again["worker"] + (not is_the_same_worker)) % 100
    history.tasks = np.concatenate([tasks, again])
    assert ("a refusal gave a reason that was not so" in broken(history, truth)) != is_the_same_worker


def test_a_good_run_that_is_told_of_a_later_failure(history, truth):
    tasks = history.tasks
    first = tasks[(tasks["flags"] == records.FAILED) & (tasks["outcome"] == Code.HANDLER_ERROR)][:1].copy()
    first["flags"], first["sent"] = 0, first["sent"] - 0.001
    history.tasks = np.concatenate([tasks, first])
    assert "a refusal gave a reason that was not so" in broken(history, truth)


def test_a_resend_with_another_outcome(history, truth):
    history.tasks["outcome"][np.flatnonzero(history.tasks["flags"] == records.RESENT)[0]] = 999
    assert broken(history, truth) == {"a resend got a different outcome": 1}


def test_a_result_without_an_outcome(history, truth):
    task = history.tasks[first_task(history, history.tasks["outcome"] == ROUND)]
    task["outcome"], task["flags"] = 0, records.STRANDED
    assert "a living worker's result never got an outcome" in broken(history, truth)


def test_a_changed_seal(history, truth):
    history.copies["b"][ROUND] = replace(history.copies["b"][ROUND], elapsed=0.123)
    assert broken(history, truth) == {"two copies of a seal differ": 2}


def test_a_changed_contributor_list(history, truth):
    history.list_hashes["c"][ROUND] = bytes(32)
    assert broken(history, truth) == {"a contributor list is not the one that was sealed": 2}


def test_a_reader_that_skips_and_a_node_that_forgets(history, truth):
    del history.readings[0].seals[ROUND], history.readings[0].held[ROUND], history.copies["a"][-1]
    found = broken(history, truth)
    assert found["rounds came out of order, twice or with a gap"] == 2
    assert found["a node lacks sealed rounds"] == 7


def test_a_sum_that_is_wrong_in_its_last_bit(history, truth):
    total = values.decode(history.copies["a"][ROUND - 1].result)
    reseal(history, result=values.encode(float(np.nextafter(total, 0))))
    assert broken(history, truth) == {"a result is not what its contributors sent": 2}


@pytest.mark.parametrize("job", range(len(AGGREGATES)), ids=AGGREGATES)
def test_another_rounds_result(kept, truth, job):
    history = records.load_history(kept / f"job-{job}.msgpack")
    reseal(history, result=history.copies["a"][ROUND].result)
    assert broken(history, truth) == {"a result is not what its contributors sent": 2}


def test_a_false_complete(history, truth):
    seal = history.copies["a"][ROUND - 1]
    relist(history, ROUND, history.contributors[ROUND][:-10])
    reseal(history, owed=seal.owed + 10)
    assert broken(history, truth)["a status does not follow from the seat counts"] == 4


def test_a_complete_bought_by_calling_the_living_silent(history, truth):
    seal = history.copies["a"][0]
    relist(history, 1, history.contributors[1][:-10])
    reseal(
        history, 1, owed=0, waiting=0, unknown=0, silent=seal.silent + seal.owed + 10, quorum=24, elapsed=2.5
    )
    history.readings[0].held[0] = history.job.first + 2.5
    truth.due[1] = Spans(spells_of(np.arange(100), -9, 9))
    assert broken(history, truth)["live workers' seats were left out of the base"] == 4


def test_seats_owed_by_the_long_dead(history, truth):
    assert any(seal.owed for seal in history.copies["a"])
    assert "seats were owed by workers gone for over 2 s" not in broken(history, truth)
    truth.gone = Spans(spells_of(np.arange(len(truth.ids)), -5, np.inf))
    assert broken(history, truth)["seats were owed by workers gone for over 2 s"] == 4


def test_a_late_seal_is_excused_only_without_a_majority(history, truth):
    history.readings[0].held[ROUND - 1] = history.job.first + 0.5 + 3 + 1.01
    assert broken(history, truth) == {"a seal was more than a second late": 3}
    truth.troubles.outages.append(records.Outage(2.0, 3.0, 3.0))
    assert not broken(history, truth)


@pytest.mark.parametrize(("lost", "late"), [(-0.6, False), (0.5, True)])
def test_an_input_submitted_without_a_majority_gets_its_whole_deadline(history, truth, lost, late):
    history.submitted = [history.job.first + 0.5 * turn for turn in range(len(history.copies["a"]))]
    history.job = history.job._replace(kind=replace(history.job.kind, every_s=0))
    truth.due[3] = truth.due[1]  # it ran with the patience of a job that carries late work
    truth.troubles.outages.append(records.Outage(lost, 3.0, 3.0))
    history.readings[0].held[ROUND - 1] = 6.9  # it was submitted at -0.5
    assert ("a seal was more than a second late" in broken(history, truth)) == late


def test_a_round_that_never_arrives(history, truth):
    for seals in *history.copies.values(), history.readings[0].seals, history.readings[0].held:
        del seals[8:]
    found = audit_job(history, truth)
    assert "never arrived" in found.breaches["a seal was more than a second late"].examples[0]
    assert max(found.answers_ms) == np.inf


def test_a_skipped_start_and_an_early_task(history, truth):
    reseal(history, skipped=1)
    found = broken(history, truth)
    assert found["a start was skipped though no node was starved or lost"] == 3
    assert found["a task came before its round's scheduled start"] == 3


def test_late_work_against_the_policy(history, truth):
    history.job = history.job._replace(kind=replace(history.job.kind, late="refuse"))
    truth.due[3] = truth.due[1]  # it ran with the patience of a job that carries late work
    assert broken(history, truth) == {"late work joined a round against the job's policy": 5}


def steady_around(truth, sample):
    """All 70 that live on, unless a busy machine made some slow to move between gateways."""
    workers = np.arange(len(truth.ids))
    start, end = sample["asked"] - STALE_S - truth.slack_s, sample["got"] + truth.slack_s
    steady = truth.steady.cover(workers, np.full(len(workers), start), np.full(len(workers), end)).sum()
    assert 35 < steady <= 70
    return steady


@pytest.mark.parametrize(
    ("after_s", "count"), [(3.3, 100), (4, None), (0, 101)], ids=["stale", "low", "doubled"]
)
def test_a_wrong_count(kept, truth, after_s, count):
    samples, found = np.load(kept / "live.npy"), Findings()
    assert audit_live(samples, ["a", "b", "c"], truth, found).stale_ms_max <= 2000 and not found.breaches
    at = np.flatnonzero(samples["asked"] > after_s)[0]
    samples["count"][at] = count or steady_around(truth, samples[at]) - 10
    assert audit_live(samples, ["a", "b", "c"], truth, found).stale_ms_max > 2000
    assert list(found.breaches) == ["the live count was over 2 s old"]


def test_a_cut_off_node_that_gives_a_count(kept, truth):
    found = Findings()
    fault = records.Fault(do="isolate_node", node="b", whole=True, start=0, lifted=4, end=4)
    truth.troubles.faults.append(fault)
    audit_live(np.load(kept / "live.npy"), ["a", "b", "c"], truth, found)
    assert list(found.breaches) == ["a node that was cut off gave a count"]


def test_false_suspicion_is_measured(kept, truth):
    samples = np.load(kept / "live.npy")
    samples["count"][samples["count"] == 70] = 69
    assert 0.003 < audit_live(samples, ["a", "b", "c"], truth, Findings()).shortfall_share < 0.015
