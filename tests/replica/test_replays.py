"""Small rounds cost far more to apply than their bytes suggest, and a restart applies them all again."""

from tallyhouse.rounds.shard import Shard
from tests.replica.test_simulated_shard import REPLICA, story_of


def test_a_restart_replays_only_so_many_seals_however_small_their_entries(monkeypatch):
    with story_of(0, snapshot_entries=20_000, snapshot_bytes=1 << 27, snapshot_work=30) as story:
        for number in range(45):
            story.seal(f"key {number}")
        story.world.clock.run(1)
        for node in story.nodes:
            node.kill(REPLICA)
        restore, saved = Shard.restore, []

        def noting(shard, data, now):
            restore(shard, data, now)
            saved.append(shard.machine.jobs[1].sealed)

        monkeypatch.setattr(Shard, "restore", noting)
        story.settle()
        assert len(saved) >= 3 and min(saved) >= 30
        assert story.seal("last").round == 46
