"""Where a sealed round's time went: the queue, workers or the cluster. It states only what was recorded."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby, pairwise
from typing import Literal, NamedTuple

from msgspec import Struct

from tallyhouse.model.seal import SealRecord
from tallyhouse.text import columns, counted, printable

Trouble = Literal["down", "paused", "no_leader", "slow_commit", "no_gateway", "unheard"]
Part = Literal["queue", "workers", "closing", "cluster"]

LEAST_QUEUED_S = 0.05  # a shorter wait is not recorded,
SLOW_COMMIT_S = 0.1  # and nor is a quicker commit
LONG_S = 1.0  # a commit, or a silence of all gateways, that takes this long is a stall to every open round
FOLLOWS_S = 0.1  # an entry that was waiting is made within this long
SAME_S = 1e-4

_TROUBLES: dict[Trouble, str] = {  # the first that applies is named
    "down": "all of the shard's machines were down",
    "paused": "the shard's leader did not run",
    "no_leader": "the shard had no leader with a majority",
    "slow_commit": "a majority was slow to commit",
    "no_gateway": "the leader could hear no gateway",
    "unheard": "the leader was waiting to hear from a gateway",
}
_VERDICTS: dict[Part, str] = {
    "queue": "in the queue",
    "workers": "waiting for workers",
    "closing": "on its closing rule",
    "cluster": "on a stalled cluster",
}


class Stall(NamedTuple):
    """Its times count as a seal's `started` does."""

    start: float
    end: float
    trouble: Trouble


class Times(Struct, array_like=True):
    """What a shard has recorded about one round."""

    is_recorded: bool  # or else the round is from an earlier release
    queued_at: float | None = None  # None if it started at once
    stalls: list[Stall] = []  # all that overlap it, and perhaps others


class Span(Struct, frozen=True):
    start: float  # seconds from when the cluster took the input, or from a periodic round's start
    seconds: float
    part: Part
    trouble: Trouble | None  # the cluster's
    text: str


class Timeline(Struct, frozen=True, kw_only=True):
    """`str()` gives it as text. Times are in seconds, and the four parts add up to `total`."""

    job: str
    round: int
    key: str | None
    total: float
    queue: float
    workers: float
    closing: float  # every seat had answered, and it waited for its deadline or an earlier round
    cluster: float
    largest: Part | None  # None for a round from an earlier release, whose stalls are not known
    spans: list[Span]
    notes: list[str]

    def __str__(self) -> str:
        key = "" if self.key is None else f" (key {self.key!r})"
        head = printable(f"Round {self.round} of {self.job!r}{key} took {self.total:.3f} s")
        if self.largest:
            head += f", of which {getattr(self, self.largest):.3f} s was spent {_VERDICTS[self.largest]}"
        rows = [(f"{each.start:.3f}", f"{each.seconds:.3f}", each.part, each.text) for each in self.spans]
        table = columns([("from", "seconds", "part", "what"), *rows]) if rows else ""
        return "\n\n".join(filter(None, [f"{head}.", table, "\n".join(self.notes)]))


def sealed_by(seal: SealRecord, stalls: list[Stall]) -> float:
    """When its leader sealed it. The shard's clock, and so `elapsed`, stands still while all are down."""
    end = seal.started + seal.elapsed
    for stall in sorted(stalls):
        if stall.trouble == "down" and seal.started - SAME_S <= stall.start <= end + SAME_S:
            end += stall.end - stall.start
    return end


def timeline(seal: SealRecord, times: Times) -> Timeline:
    began = min(seal.started, seal.started if times.queued_at is None else times.queued_at)
    sealed = sealed_by(seal, times.stalls)
    stalls = [each for each in times.stalls if each.end > began and each.start <= sealed + SAME_S]
    holding = [each for each in stalls if _held_up(each, seal, began, sealed)]
    ended = max([sealed, *(each.end for each in holding if each.trouble not in ("no_gateway", "unheard"))])
    answered = _answered_by(seal, sealed)
    edges = {began, seal.started, answered, sealed, ended, *(t for each in holding for t in each[:2])}

    def what(piece: tuple[float, float]) -> tuple[Part, Trouble | None]:
        middle = sum(piece) / 2
        if troubles := {each.trouble for each in holding if each.start <= middle < each.end}:
            return "cluster", next(each for each in _TROUBLES if each in troubles)
        return "queue" if middle < seal.started else "workers" if middle < answered else "closing", None

    pieces = pairwise(sorted(edge for edge in edges if began <= edge <= ended))
    spans, totals = [], dict.fromkeys(_VERDICTS, 0.0)
    for (part, trouble), some in groupby((each for each in pieces if each[1] - each[0] > SAME_S), what):
        starts, ends = zip(*some, strict=True)
        text = _TROUBLES[trouble] if trouble else _text(part, seal)
        spans.append(Span(starts[0] - began, ends[-1] - starts[0], part, trouble, text))
        totals[part] += spans[-1].seconds
    return Timeline(
        job=seal.job,
        round=seal.round,
        key=seal.key,
        total=sum(totals.values()),
        queue=totals["queue"],
        workers=totals["workers"],
        closing=totals["closing"],
        cluster=totals["cluster"],
        largest=max(totals, key=totals.__getitem__) if times.is_recorded and spans else None,
        spans=spans,
        notes=list(_notes(seal, times, set(stalls), set(holding))),
    )


def _held_up(stall: Stall, seal: SealRecord, began: float, sealed: float) -> bool:
    """Tasks run on through a slow commit or a quiet gateway, which count only if the round waited."""
    if stall.trouble not in ("slow_commit", "unheard"):
        return True
    if stall.trouble == "unheard":
        return sealed - FOLLOWS_S <= stall.end and (stall.end <= sealed + SAME_S or seal.unknown > 0)
    is_own = any(stall.start - SAME_S <= moment < stall.end for moment in (began, seal.started))
    return is_own or stall.end >= sealed - FOLLOWS_S or stall.end - stall.start >= LONG_S


def _answered_by(seal: SealRecord, sealed: float) -> float:
    """The end of the last twentieth of its deadline with an arrival, if every seat had answered by then."""
    last = max((place for place, count in enumerate(seal.arrivals, 1) if count), default=0)
    if seal.fresh < seal.fanout or not last or sealed > seal.started + seal.elapsed:
        return sealed
    return min(sealed, seal.started + seal.deadline * last / len(seal.arrivals))


def _text(part: Part, seal: SealRecord) -> str:
    if part == "queue":
        return "its input waited to start"
    if part == "closing":
        return "every seat had answered; it waited for its deadline or an earlier round"
    return "its seats were with workers, or waiting for them"


def _notes(seal: SealRecord, times: Times, stalls: set[Stall], holding: set[Stall]) -> Iterator[str]:
    if seal.cancelled:
        yield "Its input was withdrawn by a cancel before it started."
        return
    counts = {
        "fresh": seal.fresh,
        "still running": seal.owed - seal.waiting - seal.unknown,
        "waiting for a free slot": seal.waiting,
        "unknown": seal.unknown,
        "silent": seal.silent,
        "failed": seal.failed,
        "not offered, for lack of workers": seal.unoffered,
    }
    yield f"Its seats at the seal: {', '.join(f'{n:,} {label}' for label, n in counts.items() if n)}."
    if seal.retried:
        yield f"It offered {counted(seal.retried, 'seat')} to more than one worker."
    others = Counter(each.trouble for each in stalls - holding)
    if others["slow_commit"]:
        yield f"Meanwhile the shard had {counted(others['slow_commit'], 'other slow commit')}."
    if others["unheard"]:
        yield f"Meanwhile the leader waited to hear from a gateway {counted(others['unheard'], 'time')}."
    if not times.is_recorded:
        yield "It is from before 0.9.0, so its time in the queue and any stall were not recorded."
    elif not stalls:
        yield f"The cluster recorded no stall, and no commit of over {SLOW_COMMIT_S:g} s."
