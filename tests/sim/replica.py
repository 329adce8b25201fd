"""The simulator's counterpart of Host: the real member and the real storage on a fake machine."""

import contextlib
import math
from collections import deque
from random import Random

from tallyhouse.consensus.disk import Read, Write
from tallyhouse.consensus.member import Member
from tallyhouse.storage.store import Store
from tests.sim.disk import FakeFolder, Interrupted

SEGMENT_BYTES = 2000


class SimReplica:
    """`make_service()` is called at each start. `founders` is the one-use founding token."""

    def __init__(self, name, group, nodes, make_service, clock, network, random, tuning, founders=()):
        self.name, self.group, self.nodes, self.founders = name, group, nodes, founders
        self.disk, self.marks = FakeFolder(random), FakeFolder(random)
        self.member = self.service = None
        self.after_step = lambda: None
        self.sync_s = 0.001
        self.sync_spread = 0.5  # the share by which one sync may be quicker or slower
        self.clock_rate = 1.0  # takes effect at the next start
        self._make_service, self._tuning = make_service, tuning
        self._clock, self._network, self._random = clock, network, random
        self._life = 0

    @property
    def now(self):
        """This machine's monotonic clock, which has its own origin and rate."""
        return self._origin + self._clock.now * self._rate

    def start(self):
        self._origin, self._rate = self._random.uniform(0, 1000), self.clock_rate
        self._store = Store(self.disk, self.marks, "sim", self.group, self.name, SEGMENT_BYTES)
        self._lanes = (deque(), deque())
        self._paused_until, self._timer_at = 0.0, math.inf
        self._backlog = deque()
        self.service = self._make_service()
        stored, random = self._store.open(), Random(self._random.random())
        self.member = Member(
            self.name,
            self.group,
            self.nodes,
            self.service,
            stored,
            random,
            self.now,
            self.founders,
            self._tuning,
        )
        self._network.endpoints[self.name] = self
        self.poke()

    def kill(self, resets=True):
        """End the process, part of the way through whatever its disk was doing."""
        if not self.member:
            return
        for lane in filter(None, self._lanes):
            self.disk.operations_left = self._random.randrange(5)
            self.marks.operations_left = self._random.choice([0, None])
            marks = self.marks.image()
            with contextlib.suppress(Interrupted):
                self._store.perform(lane[0])
            if self.marks.operations_left == 0:  # a write to memory is not torn
                self.marks.roll_back(marks)
            self.disk.operations_left = self.marks.operations_left = None
        self._life += 1
        self.member = self.service = None
        del self._network.endpoints[self.name]
        for peer in self._network.endpoints if resets else ():
            self._network.reset(self.name, peer)

    def lose_power(self):
        self.kill(resets=False)
        self.disk.lose_power()
        self.marks.roll_back({})

    def pause(self, seconds):
        """On waking, the timer fires before any waiting message is read, as in an event loop."""
        self._paused_until = self._clock.now + seconds
        self._clock.after(seconds, self._run, self._life, self._step)
        self._clock.after(seconds + 0.001, self._run, self._life, self._drain)

    def status(self):
        return self.member.status(self.now)

    def receive(self, sender, message):
        self._input(lambda: self.member.receive(sender, message, self.now))

    def disconnected(self, peer):
        self._input(lambda: self.member.disconnected(peer, self.now))
        self.poke()

    def poke(self):
        self._clock.after(0, self._run, self._life, self._step)

    def _run(self, life, action, *arguments):
        if life == self._life:
            action(*arguments)

    def _input(self, action):
        self._backlog.append(action)
        if len(self._backlog) == 1:
            self._drain()

    def _drain(self):
        if self._clock.now >= self._paused_until:
            while self._backlog:
                self._backlog.popleft()()
            if not self.member.is_waiting:
                self._step()

    def _step(self):
        if self._clock.now < self._paused_until:
            return
        output = self.member.step(self.now)
        for node, message in output.sends:
            self._network.send(self.name, node, message)
        for job in output.jobs:
            lane = self._lanes[not isinstance(job, Write | Read)]
            lane.append(job)
            if len(lane) == 1:
                self._begin(lane)
        if not output.is_routine:
            self.after_step()
        wake_at = self._clock.now + max((self.member.wake_at - self.now) / self._rate, 0.0001)
        if wake_at < self._timer_at:
            self._timer_at = wake_at
            self._clock.at(wake_at, self._run, self._life, self._ring, wake_at)

    def _ring(self, wake_at):
        if wake_at == self._timer_at:
            self._timer_at = math.inf
            self._step()

    def _begin(self, lane):
        took_s = self.sync_s * self._random.uniform(1 - self.sync_spread, 1 + self.sync_spread)
        self._clock.after(took_s, self._run, self._life, self._end, lane)

    def _end(self, lane):
        job = lane.popleft()
        result = self._store.perform(job)
        if isinstance(job, Write) and result is None:
            self.founders = ()
        if lane:
            self._begin(lane)
        self._input(lambda: self.member.finished(job, result, self.now))
