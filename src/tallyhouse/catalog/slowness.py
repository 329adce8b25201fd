"""Judges which nodes are slow, from the times that they take over the same chore.

A node that has shed its work may look quick again. So the verdict worsens quickly, but eases by steps, and
ever more slowly for a node that keeps relapsing.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

NOTABLE = 1.8  # times the usual. Like machines differ by less, even when only some of them are busy.
STEP = 1.5  # the least change in a verdict
SLOWEST = 8.0
SURE_S = 5.0  # for which a node must look slower than its verdict. On busy machines the times are noisy.
EASE_S = 20.0  # for which a node must look quicker than its verdict, before that eases
LONGEST_EASE_S = 640.0
RELAPSE_S = 300.0  # after an easing. A worse verdict within this doubles the wait for the next.


@dataclass
class _Record:
    confirmed_at: float  # when its verdict last changed, or was borne out
    worse_since: float = math.inf
    eased_at: float = -math.inf
    ease_s: float = EASE_S


class Slowness:
    def __init__(self) -> None:
        self._records: dict[str, _Record] = {}

    def judge(
        self, verdicts: Mapping[str, float], chores_s: Mapping[str, float], now: float
    ) -> dict[str, float]:
        """The verdicts that follow these. A node with no time keeps its own."""
        after = dict(verdicts)
        for node, measured in _times_usual(chores_s).items():
            after[node] = self._judge_node(node, verdicts.get(node, 1.0), measured, now)
        return {node: round(verdict, 1) for node, verdict in after.items() if verdict > 1}

    def _judge_node(self, node: str, verdict: float, measured: float, now: float) -> float:
        record = self._records.setdefault(node, _Record(now))
        if measured * STEP > verdict:
            record.confirmed_at = now
        is_worse = measured >= max(NOTABLE, verdict * STEP)
        record.worse_since = min(record.worse_since, now) if is_worse else math.inf
        if now - record.worse_since >= SURE_S:
            if record.eased_at > -math.inf:
                has_relapsed = now - record.eased_at < RELAPSE_S
                record.ease_s = min(2 * record.ease_s, LONGEST_EASE_S) if has_relapsed else EASE_S
            record.worse_since, record.eased_at = math.inf, -math.inf
            return measured
        if now - record.confirmed_at < record.ease_s:
            return verdict
        record.confirmed_at = record.eased_at = now
        eased = max(measured, verdict / STEP**2)
        return eased if eased >= NOTABLE else 1.0


def _times_usual(chores_s: Mapping[str, float]) -> dict[str, float]:
    """Each node's time over the usual one, which a third of the nodes achieve."""
    if not chores_s:
        return {}
    usual_s = sorted(chores_s.values())[(len(chores_s) - 1) // 3]
    return {node: min(SLOWEST, seconds / usual_s) for node, seconds in chores_s.items()}
