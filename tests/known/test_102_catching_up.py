from dataclasses import replace

from tallyhouse.consensus.messages import Chunk
from tallyhouse.storage.history import History
from tests.known.symptom import known, shows
from tests.replica.archives import records
from tests.sim.group import SMALL, Group


@known("a follower needs another snapshot if the log is cut past the one on its way")
def test_a_follower_on_a_slow_link_catches_up_beside_frequent_purges():
    group = Group(tuning=replace(SMALL, chunk_bytes=20, snapshot_entries=100_000)).start().settle()
    leader, arrivals = group.leader, group.network._last_arrival
    slow = next(replica for replica in group.up if replica is not leader)
    slow.kill()

    def delay(sender, receiver, message):
        if isinstance(message, Chunk) and message.data:
            arrivals[sender, receiver] = max(arrivals[sender, receiver], group.clock.now) + 0.2

    def run_with_purges(seconds):
        for _ in range(seconds):
            leader.member.purge(leader.now - 100)
            group.run(1)

    run_with_purges(3)
    group.network.watch = delay
    slow.start()
    run_with_purges(60)
    behind = leader.service.count - slow.service.count
    shows(slow.service.restores > 3 and behind > 100)
    assert behind <= 100


@known("only one damaged history file is kept, though no peer is known to have the other's records")
def test_a_second_damaged_history_file_does_not_cost_the_first(tmp_path):
    added = records(20)
    for part in added[:10], added[10:]:
        stored = History(tmp_path / "shard")
        stored.add(part)
        stored.flush()
        stored.close()
        with (tmp_path / "shard" / "history.sqlite").open("r+b") as file:
            file.write(b"damage")
        stored = History(tmp_path / "shard")
        stored.write(0)
        stored.close()
        assert stored.damage
    on_disk = b"".join(path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    kept = sum(record.body in on_disk for record in added)
    shows(kept == 10)
    assert kept == 20
