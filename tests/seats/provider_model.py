"""A run of one job against a rate limit, tick by tick, around the real throttle, ramp and backoff."""

import heapq
from bisect import bisect
from collections import Counter, defaultdict
from random import Random
from typing import NamedTuple

from tallyhouse.client.ramp import Ramp
from tallyhouse.rounds.leading.starting.throttle import Throttle
from tallyhouse.worker.slots import most_backoff_s

TICK_S, SLOTS, DEADLINE_S, ATTEMPTS = 0.01, 640, 30, 3


class Figures(NamedTuple):
    full: float  # of panels
    used: float  # of the allowed rate
    refused: float  # of calls


class Provider:
    """`limiter` is "sliding" or "fixed" for a window of 1 s, or the seconds of calls that a bucket holds."""

    def __init__(self, limit, limiter, phase):
        self.accepted, self.refused = [], 0
        self._limit, self._limiter, self._phase = limit, limiter, phase
        self._tokens, self._filled_at = 0, -1000

    def accepts(self, now):
        if self._limiter in ("sliding", "fixed"):
            since = now - (1 if self._limiter == "sliding" else (now + self._phase) % 1)
            self._tokens = self._limit - len(self.accepted) + bisect(self.accepted, since)
        else:
            refilled = self._tokens + (now - self._filled_at) * self._limit
            self._tokens, self._filled_at = min(self._limit * self._limiter, refilled), now
        if self._tokens < 1:
            self.refused += 1
            return False
        self._tokens -= 1
        self.accepted.append(now)
        return True


def run(seed, limit=50, limiter=1, fanout=5, after=1, refusal_s=0.02, seconds=50):
    """With `after` None, a refused task fails, and its seat goes to another worker."""
    random, items = Random(seed), round(seconds * limit / fanout)
    provider, ramp, throttle = Provider(limit, limiter, random.random()), Ramp(fanout), None
    starts, events, answered, tries = [], [], defaultdict(int), Counter()
    seats, busy, submitted, now = [(1 << fanout) - 1], 0, 0, 0.0
    while events or len(starts) < items:
        now += TICK_S * random.uniform(0.5, 2.5)
        batch = min(items - submitted, ramp.room(now))
        ramp.spend(batch)
        submitted += batch
        while len(starts) < submitted and busy + fanout <= SLOTS and not (throttle and throttle.holds(now)):
            starts.append(now)
            busy += fanout
            if throttle:
                throttle.started(len(starts), fanout, now)
            for seat in range(fanout):
                heapq.heappush(events, (now + random.uniform(0, TICK_S), "call", len(starts), 1 << seat))
        while events and events[0][0] <= now:
            at, kind, number, seat = heapq.heappop(events)
            if kind == "call":
                busy += bool(tries[number, seat])
                then = (random.uniform(0.2, 2), "answer") if provider.accepts(at) else (refusal_s, "refusal")
                heapq.heappush(events, (at + then[0], then[1], number, seat))
                continue
            busy -= 1
            if kind == "answer":
                answered[number] |= seat
                if throttle:
                    throttle.note_answers(number, seats, answered[number], now)
                continue
            throttle = throttle or Throttle(fanout, len(starts), lambda t: len(starts) - bisect(starts, t))
            remaining, before = starts[number - 1] + DEADLINE_S - at, tries[number, seat]
            tries[number, seat] += 1
            if after is not None and after < remaining:
                throttle.note_trouble(number, seats, seat, 0, now)
                backoff = random.uniform(0, most_backoff_s(after, before, remaining))
                heapq.heappush(events, (at + after + backoff, "call", number, seat))
                continue
            throttle.note_trouble(number, seats, 0, seat, now)
            if before + 1 < ATTEMPTS:
                heapq.heappush(events, (now + TICK_S, "call", number, seat))
    accepted = provider.accepted
    full = sum(each == seats[0] for each in answered.values()) / items
    used = len(accepted) / (accepted[-1] - accepted[0]) / limit
    return Figures(full, used, provider.refused / (provider.refused + len(accepted)))
