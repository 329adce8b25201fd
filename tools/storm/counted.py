"""Plays the light fleet's storm on real gateways and leaders in one process, on a made-up clock.

Run `python tools/storm/counted.py [--jobs N] [--cost TIMES] [--profile FROM_S TO_S]`. By default work takes
no time there and nothing lags, so the counts are the same in every run, even on a busy host. With `--cost`, a
step keeps its gateway or leader busy for so many times its CPU, which shows the work that lag itself makes.
"""

import cProfile
import functools
import pstats
import sys
import time
from collections import Counter, defaultdict
from itertools import chain
from random import Random
from types import SimpleNamespace

import click
import light_fleet
import numpy as np
from light import KILL_AT_S, PERIOD_S, SETTINGS, WORKERS
from msgspec.msgpack import Decoder, encode

from tallyhouse import aggregates, values
from tallyhouse.gateway.core import Gateway
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.seating.attempts import Attempts
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.leading.tending import Tending
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire import relay
from tallyhouse.wire.calls import CreateJob
from tallyhouse.wire.frames import Splitter, frame
from tallyhouse.wire.mesh import TICK_S, Report, Update
from tallyhouse.wire.spans import Spans

STEP_S = TICK_S / 4
WARM_S = 7.0
ELECTION_S = 0.15
NODES = "abc"
SLOW_S = 0.9

report_of, update_of = Decoder(Report).decode, Decoder(Update).decode


class Link:
    """In place of the light fleet's."""

    def __init__(self, storm, node, profile, name, index=None):
        self.index, self.splitter, self.reported, self.summary = index, Splitter(1 << 26), -np.inf, 0
        self.host = storm.hosts[int(name.partition("-")[2]) // 12 % 2, node]
        self.connection = self.host.core.numbers.take()
        self.host.links[self.connection] = self
        self.host.core.connections.connect(self.connection, storm.now)
        self.send(
            frame(relay.LINK, encode(relay.LinkHello(protocol=relay.RELAY_PROTOCOL, token="", name=name)))
        )
        storm.step_gateway(self.host)

    def send(self, data):
        self.host.unread[self.connection] += data


class Storm:
    def __init__(self, jobs, size):
        self.cost, self.busy_until = 0.0, defaultdict(float)  # by gateway's name or shard's number
        self.in_flight = {}  # each shard's entry
        self.now, self.jobs, self.spent, self.counts = 100.0, jobs, Counter(), Counter()
        self.hosts = {(index, node): self.host(index, node) for node in NODES for index in range(2)}
        self.shards, self.leaderless, self.fleet, self.elapsed = {}, set(), None, []
        self.profiles, self.longest = {}, Counter()
        for number, node in enumerate(NODES, 1):
            self.shards[number] = self.shard(number, node)
        light_fleet.monotonic = lambda: self.now
        light_fleet.Link = functools.partial(Link, self)
        self.wave_at, profile = SimpleNamespace(value=np.inf), SimpleNamespace(token="")
        fleet = light_fleet.Fleet(list(range(WORKERS // size)), size, NODES, profile, self.wave_at, [0] * 4)
        for index, link in enumerate(fleet.links):
            link.send(b"".join(fleet.join(index, number + 1) for number in range(size)))
        self.fleet, self.steps = fleet, 0

    def host(self, index, node):
        core = Gateway(node, b"secret", lambda token: None, Random(f"{node}{index}"))
        return SimpleNamespace(
            name=(index, node),
            core=core,
            links={},
            unread=defaultdict(bytes),
            sent=[],
            updates=[],
            is_due=False,
        )

    def shard(self, number, node):
        self.surroundings = surroundings = Surroundings(lambda name: name not in self.hosts, nodes=len(NODES))
        surroundings.place, surroundings.node = (number - 1, len(NODES)), node
        shard = Shard("storm", ShardClock(0.0), surroundings, Random(number))
        for name in self.hosts:
            shard.attach(name, self.now)
        shard.lead(1, self.now)
        return shard

    def start_jobs(self):
        spec = JobSpec(every=PERIOD_S, aggregate=aggregates.Stats(0, 10, (0.5, 0.9, 0.99)), **SETTINGS)
        for job in range(1, self.jobs + 1):
            call = CreateJob(job=job, name=f"job-{job}", spec=spec, input=values.encode(0))
            self.shards[1 + job % 3].leader.command(call, id)
            self.run_to(self.now + PERIOD_S / self.jobs)

    def kill(self):
        """The first node, which leads the first shard."""
        for name in [name for name in self.hosts if name[1] == NODES[0]]:
            for link in self.hosts.pop(name).links.values():
                if link.index is not None:
                    self.fleet.switch(link.index, self.fleet.now)
            for shard in self.shards.values():
                shard.detach(name, self.now)
        self.leaderless = {1}
        self.shards[1].follow(self.now)
        self.in_flight.pop(1, None)
        self.run_to(self.now + ELECTION_S)
        self.shards[1]._surroundings.node = NODES[1]
        self.shards[1].lead(2, self.now)
        self.leaderless = set()

    def run_to(self, end):
        while self.now < end - STEP_S / 2:
            self.now, self.steps = self.now + STEP_S, self.steps + 1
            if self.steps % 4 == 0:
                self.fleet.look(self.fleet.now)
                for host in self.hosts.values():
                    host.is_due = True
            for host in self.hosts.values():
                if host.is_due and self.busy_until[host.name] <= self.now:
                    self.step_gateway(host)
            for number in sorted(self.shards.keys() - self.leaderless):
                if self.busy_until[number] <= self.now:
                    self.charge("leader", number, self.step_leader, number)

    def charge(self, role, name, function, *arguments):
        began, profile = time.thread_time(), self.profiles.get(role)
        result = profile.runcall(function, *arguments) if profile else function(*arguments)
        took = time.thread_time() - began
        self.spent[role] += took
        self.longest[role] = max(self.longest[role], took)
        self.busy_until[name] = self.now + self.cost * took
        return result

    def step_gateway(self, host):
        host.is_due = False
        for connection, data in chain(*self.charge("gateway", host.name, self.turn, host)):
            link = host.links[connection]
            for each in link.splitter.feed(data) if self.fleet else ():
                if link.index is not None:
                    self.fleet.obey(link.index, *each)

    def turn(self, host):
        reads, host.unread = Spans.of(host.unread.items()), defaultdict(bytes)
        for shard, update, at in host.updates:
            host.core.update(shard, update_of(update), at)
        host.updates = []
        host.core.greet_crowds(self.now)
        host.core.receive(reads, self.now)
        host.sent += [(shard, encode(report)) for shard, report in host.core.step(self.now)]
        host.core.send(self.now)
        return host.core.take_writes()[0]

    def step_leader(self, number):
        shard = self.shards[number]
        for host in self.hosts.values():
            if self.busy_until[host.name] > self.now:
                continue
            for report in [report for to, report in host.sent if to == number]:
                shard.report(host.name, report_of(report), self.now)
            host.sent = [each for each in host.sent if each[0] != number]
        if entry := self.in_flight.pop(number, None):
            shard.apply(entry, self.now)
        else:
            self.in_flight[number] = shard.propose(self.now)
        self.elapsed += [seal.elapsed for seal in shard.seals]
        shard.seals, shard.machine.records = [], []
        for name, update in shard.leader.updates(self.now):
            self.hosts[name].updates.append((number, encode(update), self.now))

    def count(self, owner, name, amount=lambda *_: 1):
        function = getattr(owner, name)

        def counted(*arguments):
            self.counts[name] += amount(*arguments)
            return function(*arguments)

        setattr(owner, name, counted)


@click.command()
@click.option("--jobs", default=167)
@click.option("--relay", "size", default=400, help="Workers behind each.")
@click.option("--cost", default=0.0, help="The time that a step takes, as a multiple of its CPU.")
@click.option("--profile", nargs=2, type=int, default=(0, 0), help="Seconds from the wave's start.")
def main(jobs, size, cost, profile):
    storm, profiles = Storm(jobs, size), {"leader": cProfile.Profile(), "gateway": cProfile.Profile()}
    storm.run_to(storm.now + 3)
    storm.start_jobs()
    storm.count(Assignment, "describe")
    storm.count(Tending, "_look")
    storm.count(Attempts, "deal", lambda attempts, seats: (seats & ~attempts.unsent).bit_count())
    zero = storm.wave_at.value = storm.now + WARM_S - PERIOD_S
    storm.run_to(zero - 1)
    storm.cost = cost
    print("second; leaders' and gateways' CPU, then longest step; descriptions, looks, seats dealt again;")
    print(f"seals, and those over {SLOW_S} s; p50, most (ms)")
    for second in range(-1, 12):
        for tally in storm.spent, storm.longest, storm.counts, storm.elapsed:
            tally.clear()
        storm.profiles = profiles if second in range(*profile) else {}
        if second == int(KILL_AT_S):
            storm.run_to(zero + KILL_AT_S)
            storm.kill()
        storm.run_to(zero + second + 1)
        figures = [1000 * tally[role] for tally in (storm.spent, storm.longest) for role in profiles]
        figures += storm.counts["describe"], storm.counts["_look"], storm.counts["deal"]
        figures += len(storm.elapsed), sum(each > SLOW_S for each in storm.elapsed)
        figures += [*np.percentile(storm.elapsed or [0], [50, 100]) * 1000]
        print(*(f"{each:6.0f}" for each in (second, *figures)), flush=True)
    for each in profiles.values() if profile[1] else ():
        pstats.Stats(each, stream=sys.stdout).strip_dirs().sort_stats("cumtime").print_stats(75)


if __name__ == "__main__":
    main()
