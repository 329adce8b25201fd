"""Times the live count on one catalog replica: `python tools/time_census.py`.

Each node has four gateways, which send their censuses for 6 made-up seconds. Each node asks for the count
once a second. Workers live for 600 s, and 0.2% have missed a beat. Then one node freezes, and its workers
move to the others within half a second.
"""

import time
import tracemalloc

import numpy as np
from msgspec.msgpack import Decoder, encode

from tallyhouse.liveness.count import LiveCount
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.census import CENSUS_S, QUIET, LiveWorkers, RollChange, TeamCensus

GATEWAYS, SECONDS, LIFETIME_S, QUIET_SHARE = 4, 6, 600, 0.002
SIZES = (3, 40_000), (12, 40_000), (48, 40_000), (12, 400_000), (24, 1_000_000), (48, 1_000_000)

random, decoder = np.random.default_rng(0), Decoder(LiveWorkers)


def new_ids(count):
    return random.integers(1, 1 << 63, count, "u8")


class Gateway:
    def __init__(self, workers):
        self.roll, self.quiet, self.arriving = new_ids(0), new_ids(0), new_ids(workers)

    def census(self, now):
        """It is built here, since a real gateway would need a real worker for each id."""
        died, late = (
            random.poisson(len(self.roll) * share) for share in (CENSUS_S / LIFETIME_S, QUIET_SHARE)
        )
        left, joined = self.roll[: died + late], np.concatenate((new_ids(died), self.quiet, self.arriving))
        self.roll, self.quiet = np.concatenate((self.roll[len(left) :], joined)), left[died:]
        self.arriving, size = new_ids(0), len(self.roll) + late
        zones = {f"zone-{zone}": (size // 4, 0) for zone in range(4)}
        census = LiveWorkers(
            stamp=now,
            direct_roll=RollChange(joined.tobytes(), left.tobytes(), 0.3),
            quiet=np.array([(worker, 0.4) for worker in self.quiet], QUIET).tobytes(),
            siblings=GATEWAYS,
            teams={
                "": TeamCensus(zones=zones, pools=[([("work", None)], [], size)], slots=[(32 * size, size)])
            },
            counters={"joined": 1e4, "lost": 1e3, "moved": 1e2, "tasks": 1e7},
        )
        return encode(census)


class Replica:
    def __init__(self, nodes, workers):
        keys = [(f"node-{node}", index) for node in range(nodes) for index in range(GATEWAYS)]
        self.gateways = {key: Gateway(workers // len(keys)) for key in keys}
        self.nodes = {node for node, _ in keys}
        self.count, self.now, self.calls_due, self.said = LiveCount(0.0), 0.0, 0.0, None

    def run(self, seconds):
        """Bytes and CPU seconds for each second, and the longest turn of 0.1 s."""
        turns, size = [], 0
        for turn in range(round(seconds * 10)):
            self.now += 0.1
            sent = {} if turn % 2 else {key: each.census(self.now) for key, each in self.gateways.items()}
            size += sum(map(len, sent.values()))
            self.calls_due += len(self.nodes) / 10
            began = time.process_time()
            for key, census in sent.items():
                self.count.hear(key, key, decoder.decode(census), self.now)
            self.count.tick(self.now, 0.0)
            while self.calls_due >= 1:
                self.calls_due -= 1
                answer = self.count.read(CountLive(), self.nodes, self.nodes, self.now)
                self.said, _ = answer.live.count, encode(answer)
            turns.append(time.process_time() - began)
        return size / seconds, sum(turns) / seconds, max(turns)

    def freeze_a_node(self):
        movers = np.concatenate([self.gateways.pop(("node-0", index)).roll for index in range(GATEWAYS)])
        for gateway, share in zip(
            self.gateways.values(), np.array_split(movers, len(self.gateways)), strict=True
        ):
            gateway.arriving = share


def held_mb(nodes, workers):
    replica = Replica(nodes, workers)
    first = {key: each.census(0.0) for key, each in replica.gateways.items()}
    tracemalloc.start()
    for key, census in first.items():
        replica.count.hear(key, key, decoder.decode(census), 0.0)
    held, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return held / 1e6


print("nodes   workers   kB/s  core %  start ms  worst ms as a node freezes  MB held")
for nodes, workers in SIZES:
    replica = Replica(nodes, workers)
    *_, start_s = replica.run(1)
    size, cpu, _ = replica.run(SECONDS)
    replica.freeze_a_node()
    *_, worst_s = replica.run(1)
    assert abs(replica.said - workers) < 0.01 * workers
    figures = f"{size / 1e3:6.0f} {cpu * 100:7.2f} {start_s * 1e3:9.0f} {worst_s * 1e3:27.0f}"
    print(f"{nodes:5} {workers:9,} {figures} {held_mb(nodes, workers):8.0f}")
