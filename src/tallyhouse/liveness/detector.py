"""Judges which of a gateway's workers are silent.

Workers are short-lived, so the margin for a late beat is learned from all of them together. One worker's
silence is given a few beats. Many silences at once confirm each other, and are believed after one,
provided that someone else is heard meanwhile: a gateway that hears nobody suspects its own network.
"""

import numpy as np

from tallyhouse.wire.columns import Column
from tallyhouse.wire.worker import BEAT_S

CAP_S = 1.0  # no silence is forgiven past this, which leaves the live count its two seconds
PROMPT_S = 0.35  # a worker heard this lately has missed no beat
LEAST_MARGIN_S = 0.03
FIRST_MARGIN_S = 0.15  # until enough beats have been seen
LONE_BEATS = 3
CROWD_SHARE = 0.01
CROWD_LEAST = 8
SAMPLES = 50
STALL_S = 0.1  # a gap in our own looking
LONG_STALL_S = 0.7
DEAF_S = 0.5  # after hearing nobody, for TCP to resend what was lost


class Detector:
    def __init__(self, connections: int, stall_s: float = STALL_S, crowd_least: int = CROWD_LEAST) -> None:
        self._stall_s, self._crowd_least = stall_s, crowd_least
        self.heard = np.zeros(connections)
        self.margin = FIRST_MARGIN_S
        self._lateness: list[Column] = []
        self.current_at = 0.0  # the last verdict that rested on recent frames only
        self._looked = self._unsure_until = self._blind_until = self._heard_any = 0.0

    def hear(self, connections: Column, now: float) -> None:
        gaps = now - self.heard[connections]
        self.heard[connections] = now
        if len(connections):
            self._heard_any = now
        if now - self._looked > LONG_STALL_S:  # these frames may be old, so each worker must be heard again
            self.heard[connections] = now - CAP_S + 1.5 * BEAT_S
            return
        self._lateness.append(gaps[(gaps > BEAT_S) & (gaps < CAP_S)])  # an outage says nothing about jitter

    def judge(self, connected: Column, live: Column, now: float) -> Column:
        """Who is live now. Call it only once everything that had arrived by `now` has been heard."""
        self._learn()
        if now - self._looked > self._stall_s:
            self._unsure_until = now + BEAT_S  # whatever stalled us may have stalled them
        if now - self._looked > LONG_STALL_S:
            self._blind_until = now + 1.5 * BEAT_S
        if now > self._blind_until:
            self.current_at = now
        self._looked = now
        silence = now - self.heard[: len(connected)]
        overdue = silence > min(CAP_S, BEAT_S + self.margin)
        crowd = max(self._crowd_least, CROWD_SHARE * np.count_nonzero(live))
        due_since_any = silence < now - self._heard_any + BEAT_S
        if now - self._heard_any > self.margin and np.count_nonzero(live & overdue & due_since_any) >= crowd:
            self._unsure_until = now + DEAF_S
        patience = CAP_S if now < self._unsure_until else min(CAP_S, LONE_BEATS * BEAT_S + self.margin)
        lately = np.count_nonzero(connected & overdue & (silence < CAP_S))
        if now >= self._unsure_until and lately >= crowd:
            patience = 0.0
        alive: Column = connected & (~overdue | (live & (silence <= patience)))
        return alive

    def prompt(self, connections: int) -> Column:
        """Who had been heard within PROMPT_S at the last current verdict."""
        prompt: Column = self.heard[:connections] >= self.current_at - PROMPT_S
        return prompt

    def _learn(self) -> None:
        gaps = np.concatenate([np.zeros(0), *self._lateness])
        self._lateness = [gaps]
        if len(gaps) >= SAMPLES:
            self._lateness = []
            rank = len(gaps) * 9 // 10
            wanted = LEAST_MARGIN_S + 2 * (float(np.partition(gaps, rank)[rank]) - BEAT_S)
            self.margin += (wanted - self.margin) * (0.2 if wanted > self.margin else 0.05)
