from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import Retrying, round_key
from tests.seats.bench import Bench


def test_retries_that_come_while_a_rounds_seal_commits_crash_no_leader(monkeypatch):
    bench = Bench(quorum=0.6)
    bench.hire("ab", work_s=0.2), bench.hire("c")
    shard, apply = bench.shards[1], bench.shards[1].apply
    retry = Retrying(key=round_key(1, 1), seats=bitmaps.pack(0b111), error=b"busy")

    def hear_and_apply(entry, now):
        shard.leader.rounds.hear_retries([retry, retry])
        apply(entry, now)

    bench.submit()
    monkeypatch.setattr(shard, "apply", hear_and_apply)
    bench.run(1)
    assert [seal.status for seal in bench.seals] == ["complete"]
