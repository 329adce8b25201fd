"""Simulates shards that begin on the format before the newest, and switch amid faults. A twin checks them."""

import sys
from collections import Counter
from unittest.mock import patch

from tallyhouse.rounds.replicated.entry import FORMAT, decode_entry
from tallyhouse.rounds.shard import Shard
from tests.sim.system.twin import simulate_mixed

ENTRIES_BEFORE = 100  # that replicas apply, in all


def simulate_switch(seed, before):
    """Returns how many entries of each format were applied."""
    applied, usual = Counter(), Shard.apply

    def apply(shard, data, now):
        version = decode_entry(data).format
        assert version >= shard.machine.migrated_to, "a shard went back"
        applied[version] += 1
        usual(shard, data, now)

    def next_format(shard):
        return max(shard.machine.migrated_to, before if applied.total() < ENTRIES_BEFORE else FORMAT)

    with patch.object(Shard, "apply", apply), patch.object(Shard, "next_format", property(next_format)):
        simulate_mixed(seed)
    return applied


if __name__ == "__main__":
    counts = simulate_switch(*map(int, sys.argv[1:]))
    assert len(counts) == 2 and min(counts.values()) >= ENTRIES_BEFORE, counts
