"""What a round costs in commits and messages, each of which wakes a process."""

import pytest

from tallyhouse.rounds.shard import Shard
from tests.seats.bench import Bench


@pytest.fixture
def heard(monkeypatch):
    """The entries that the leader applies, and the reports that bring it results."""
    entries, reports, apply, report = [], [], Shard.apply, Shard.report

    def noting_apply(shard, entry, now):
        entries.append(entry)
        apply(shard, entry, now)

    def noting_report(shard, name, each, now):
        reports.extend([name] * bool(each.results))
        return report(shard, name, each, now)

    monkeypatch.setattr(Shard, "apply", noting_apply)
    monkeypatch.setattr(Shard, "report", noting_report)
    return entries, reports


def warmed(heard, workers):
    bench = Bench(deadline=60)
    bench.hire("abc" * (workers // 3), work_s=0, slots=256)
    bench.submit()
    for each in (*heard, bench.inputs_sent):
        each.clear()
    return bench


@pytest.mark.parametrize(("workers", "gateways"), [(3, 3), (36, 1)])
def test_a_lone_round_takes_two_commits_and_one_message_each_way_for_each_gateway(heard, workers, gateways):
    bench, (entries, reports) = warmed(heard, workers), heard
    bench.submit()
    assert len(bench.seals) == 2
    assert (len(entries), len(bench.inputs_sent), len(reports)) == (2, gateways, gateways)


@pytest.mark.parametrize(("size", "commits"), [(100, 4), (64 << 10, 6)])
def test_a_hundred_inputs_take_a_few_commits(heard, size, commits):
    bench, (entries, _) = warmed(heard, 18), heard
    bench.submit(100, input=bytes(size))
    bench.run(0.5)
    assert len(bench.seals) == 101 and len(entries) <= commits
