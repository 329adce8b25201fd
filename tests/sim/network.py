"""A fake network. It is quick, ordered and reliable until told otherwise."""

from collections import defaultdict


class Network:
    def __init__(self, clock, random):
        self.endpoints = {}  # name -> an object with receive(sender, message) and disconnected(peer)
        self.cut = set()  # (sender, receiver) pairs whose messages are lost
        self.watch = lambda sender, receiver, message: None
        self.trips_s = {}  # by the set of two nodes that are far apart
        self._clock, self._random = clock, random
        self._last_arrival = defaultdict(float)
        self.heal()

    def heal(self):
        self.cut.clear()
        self.delay_s = 0.0005
        self.loss = 0.0
        self.drops = lambda sender, receiver, message: False
        self.stragglers = 0.0  # share of messages repeated up to two seconds later, out of order

    def partition(self, side, other_side, one_way=False):
        pairs = {(one, other) for one in side for other in other_side if one != other}
        self.cut |= pairs if one_way else pairs | {(other, one) for one, other in pairs}

    def send(self, sender, receiver, message):
        self.watch(sender, receiver, message)
        if self.drops(sender, receiver, message):
            return
        if self.stragglers and self._random.random() < self.stragglers:
            self._clock.after(self._random.uniform(0, 2), self._deliver, sender, receiver, message)
        if (sender, receiver) not in self.cut and not (self.loss and self._random.random() < self.loss):
            self._clock.at(self._arrival(sender, receiver), self._deliver, sender, receiver, message)

    def reset(self, sender, receiver):
        """Tell the receiver that its connection from the sender has closed."""
        if (sender, receiver) not in self.cut:
            self._clock.at(self._arrival(sender, receiver), self._notify, sender, receiver)

    def _arrival(self, *link):
        arrival = self._clock.now + self.delay_s * self._random.uniform(0.5, 1.5)
        arrival += self.trips_s.get(frozenset(link), 0.0) / 2
        self._last_arrival[link] = max(self._last_arrival[link], arrival)
        return self._last_arrival[link]

    def _deliver(self, sender, receiver, message):
        if receiver in self.endpoints:
            self.endpoints[receiver].receive(sender, message)

    def _notify(self, sender, receiver):
        if receiver in self.endpoints:
            self.endpoints[receiver].disconnected(sender)
