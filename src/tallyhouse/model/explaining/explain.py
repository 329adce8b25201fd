"""Accounts for every seat of a round from its seal alone, so it works long after the workers are gone.

It states only what the seal records, and gives advice only where the seal shows that it would help.
"""

from collections.abc import Iterator
from textwrap import indent

from msgspec import Struct

from tallyhouse.model.explaining.panel_causes import short_tag_causes, tags_without_workers
from tallyhouse.model.job import ANY_VERSION, JobSpec
from tallyhouse.model.outcome import SIZE_REFUSALS
from tallyhouse.model.seal import SEAT_STATES, ClosedBy, SealRecord, Status
from tallyhouse.model.source import why_withheld
from tallyhouse.text import columns, counted, printable, utc

_CLOSED: dict[ClosedBy, str] = {
    "quorum": "on its quorum",
    "deadline": "at its deadline",
    "decided": "once its answer was decided",
    "exhausted": "once no seat could add to it",
    "cancelled": "when it was cancelled",
}
_BARS = " ▁▂▃▄▅▆▇█"


class Explanation(Struct, frozen=True, kw_only=True):
    """`str()` gives it as text. Times are in seconds."""

    job: str
    round: int
    key: str | None
    status: Status
    closed_by: ClosedBy
    version: str | None  # of its workers' handler
    sealed_at: float | None  # Unix time
    elapsed: float
    deadline: float
    fanout: int
    floor: int
    quorum: int
    late: int
    eligible: int  # live workers that had the handler and tags
    seats: dict[str, int]  # by state; they add up to the fan-out
    zones: dict[str, dict[str, int]]  # the same for each zone
    running: int  # these three add up to the owed seats
    waiting: int
    unknown: int
    retried: int  # seats that were offered to more than one worker
    failures: dict[str, int]  # failed seats by reason
    causes: list[str]  # a sentence for each kind of seat that gave no fresh result; see `causes`
    errors: list[str]  # sample tracebacks
    arrivals: list[int]  # fresh results in each twentieth of the deadline
    skipped: int

    def __str__(self) -> str:
        parts = [self._headline(), "\n".join(f"- {cause}" for cause in self.causes), self._table()]
        if peak := max(self.arrivals, default=0):
            bars = "".join(_BARS[-(-count * 8 // peak)] for count in self.arrivals)
            parts.append(f"Arrivals: 0 s |{bars}| {self.deadline:g} s")
        for error in self.errors:
            parts.append("Sample error:\n" + indent("\n".join(map(printable, error.splitlines())), "    "))
        return "\n\n".join(filter(None, parts))

    def _headline(self) -> str:
        key = "" if self.key is None else f" (key {self.key!r})"
        lines = [
            f"Round {self.round} of {self.job!r}{key} is {self.status}: {self.seats['fresh']:,} of "
            f"{counted(self.fanout, 'seat')} gave a fresh result.",
            f"Its quorum was {self.quorum:,} and its floor {self.floor:,}. "
            f"It closed {_CLOSED[self.closed_by]}, after {self.elapsed:.3f} s.",
        ]
        if self.sealed_at is not None:
            lines.append(f"It was sealed at {utc(self.sealed_at)}.")
        if self.version == ANY_VERSION:
            lines.append("Its job lets versions of the handler mix.")
        elif self.version:
            lines.append(f"It used version {self.version!r} of the handler.")
        if self.retried:
            lines.append(f"It offered {counted(self.retried, 'seat')} to more than one worker.")
        if self.late:
            lines.append(f"It also holds {counted(self.late, 'late result')} from earlier rounds.")
        if self.skipped:
            lines.append(f"The job skipped {counted(self.skipped, 'start')} just before it.")
        return "\n".join(lines)

    def _table(self) -> str:
        zones = [(zone or "(none)", *seats.values()) for zone, seats in self.zones.items()]
        total = ("all", *self.seats.values())
        return columns([("zone", *self.seats), *(zones if any(self.zones) else []), total])


def explain(seal: SealRecord, spec: JobSpec) -> Explanation:
    """Fields that the seal has under the same name are copied."""
    derived = {
        "seats": {state: getattr(seal, state) for state in SEAT_STATES},
        "zones": {zone: dict(zip(SEAT_STATES, n, strict=True)) for zone, n in sorted(seal.zones.items())},
        "running": _running(seal),
        "causes": causes(seal, spec),
    }
    copied = {name: getattr(seal, name) for name in Explanation.__struct_fields__ if name not in derived}
    return Explanation(**copied, **derived)  # type: ignore[arg-type]


def causes(seal: SealRecord, spec: JobSpec) -> list[str]:
    """The likeliest cause first: the input if it is suspect, and then the largest group of seats."""
    if seal.source and seal.source.withheld:
        return [f"No worker was asked, since {why_withheld(seal.source.round, seal.source.withheld)}."]
    if seal.cancelled:
        return ["Its input was withdrawn by a cancel before it started. Submit it again to have it graded."]
    groups = sorted([*_owed(seal), *_out_of_the_base(seal, spec)], key=lambda group: -group[0])
    by_label = [f"{counted(seats, 'seat')} {text}" for seats, text in groups if seats]
    fault = ["The cluster had a fault while it was open, which may have cost it time."] * seal.disrupted
    is_capped = seal.source is not None and seal.source.status == seal.status == "partial"
    capped = ["Its source's round was partial, so it can be no better."] * is_capped
    return [*capped, *short_tag_causes(seal), *_suspect_input(seal), *by_label, *fault]


def _running(seal: SealRecord) -> int:
    return seal.owed - seal.waiting - seal.unknown


def _suspect_input(seal: SealRecord) -> Iterator[str]:
    """One seal cannot tell a fatal input from a death wave, so the reader is asked to compare rounds."""
    if seal.status == "complete":
        return
    retried_in_vain = seal.retried > seal.fresh
    lost_everyone = seal.silent and not seal.fresh and not _running(seal)
    tried = f", and {counted(seal.retried, 'seat')} went to more than one worker" if seal.retried else ""
    the_input = "this input" if seal.key is None else f"this input (key {seal.key!r})"
    if seal.silent and (retried_in_vain or lost_everyone):
        yield (
            f"The workers that took {the_input} kept dying{tried}. Unless other rounds lost workers at the "
            "same time, the input may kill its worker: try it alone, on a handler with isolate=True."
        )
    elif (
        seal.failed
        and retried_in_vain
        and seal.errors
        and all("task_timeout" in each for each in seal.errors)
    ):
        yield (
            f"The workers that took {the_input} kept running past task_timeout{tried}. A worker takes a seat "
            "only once, so a long task needs a worker for each of its attempts, or a longer task_timeout."
        )
    elif seal.failed and retried_in_vain:
        yield (
            f"The workers that took {the_input} kept failing{tried}. "
            "Unless other rounds fail too, look at the input."
        )
    elif seal.unknown and not seal.fresh and seal.retried == seal.fanout:  # the last were still awaited
        yield (
            f"The workers that took {the_input} were lost or failed on every seat, and the next went quiet. "
            "Unless other rounds lost workers at the same time, try it alone, on a handler with isolate=True."
        )


def _owed(seal: SealRecord) -> Iterator[tuple[int, str]]:
    """Only a running seat says anything about the handler."""
    running, deadline = _running(seal), f"the deadline of {seal.deadline:g} s"
    unneeded = "no attempt was left." if seal.closed_by == "exhausted" else "the round did not need to wait."
    if seal.closed_by != "deadline":
        yield running, f"still running: {unneeded}"
        yield seal.waiting, f"still waiting for a free slot: {unneeded}"
        yield seal.unknown, f"unknown, as the cluster could not judge the workers: {unneeded}"
        return
    limited = "as at a rate limit or an outage of what the handler calls"
    yield seal.retrying, f"still running at {deadline} after asking to retry, {limited}."
    running -= seal.retrying
    if seal.waiting or seal.unknown or seal.retried or seal.retrying or seal.disrupted:
        yield running, f"still running at {deadline}, perhaps after a late start."
    else:
        hangs = "None answered, so see whether the handler hangs before you raise the deadline."
        advice = hangs if _may_hang(seal) else "Raise the deadline, or speed up the handler."
        yield running, f"still running: the workers were slower than {deadline}, or began late. {advice}"
    yield seal.waiting, f"still waiting for a free slot: {_why_waiting(seal)}"
    such_as = "as when one is unheard within the patience, a link lags or the leader is new"
    yield (
        seal.unknown,
        f"unknown: the cluster could not judge the workers, {such_as}. See `tallyhouse status`.",
    )


def _out_of_the_base(seal: SealRecord, spec: JobSpec) -> Iterator[tuple[int, str]]:
    yield seal.silent, "lost to workers that went silent: they left, died, froze or were cut off."
    reasons = ", ".join(f"{count:,} {reason}" for reason, count in seal.failures.items())
    too_large = any(code.reason in seal.failures for code in SIZE_REFUSALS) and seal.status != "complete"
    advice = " A round that refuses a result for its size is never complete, so return smaller values."
    yield seal.failed, f"failed: {reasons}.{advice if too_large else ''}"
    yield seal.unoffered, f"never offered: {_why_unoffered(seal, spec)}"


def _why_unoffered(seal: SealRecord, spec: JobSpec) -> str:
    need = _need(seal, spec)
    if not seal.eligible:
        return f"no live worker had {need}. Start some, or check those names."
    lacks = list(tags_without_workers(seal, spec.seats_per_worker)) if seal.panel else []
    if not seal.panel and seal.eligible < spec.workers_for(seal.fanout):
        lacks = [f"only {counted(seal.eligible, 'live worker')} had {need}"]
    each = spec.seats_per_worker
    seats = "one seat" if each == 1 else f"at most {each:,} seats"
    facts = [f"{' and '.join(lacks)}, and a worker takes {seats} a round."] if lacks else []
    if seal.benched:
        workers = counted(seal.benched, "matching worker")
        facts.append(f"{workers} could take no seat, being benched or draining. See `tallyhouse status`.")
    elif lacks and not _may_hang(seal):
        facts.append("Add workers, or lower the fan-out.")
    began = f"{counted(seal.eligible, 'live worker')} had {need} when it began"
    if (
        not facts
        and seal.retried * (spec.attempts - 1) + seal.fanout - seal.unoffered >= seal.eligible * each
    ):
        return f"{began}, and further attempts at its other seats may have used them all. Add workers."
    if not facts and each > 1:
        return f"{began}. One from before 0.9.0 takes a single seat a round, whatever seats_per_worker is."
    return " ".join(facts) or f"{began}, and the seal does not say why no more took part."


def _why_waiting(seal: SealRecord) -> str:
    if seal.stuck:
        workers = counted(seal.stuck, "matching worker")
        return f"{workers} had only tasks that were past their deadlines. See whether the handler hangs."
    advice = " Add workers or slots, or raise the priority." if seal.fresh else ""
    return f"no matching worker had one for this round.{advice}"


def _may_hang(seal: SealRecord) -> bool:
    """More workers are no cure if those that it had gave nothing."""
    return seal.closed_by == "deadline" and not seal.fresh and _running(seal) > 0


def _need(seal: SealRecord, spec: JobSpec) -> str:
    """The job's version and needs may have changed, so they are used only for a seal that lacks them."""
    version = spec.version if seal.is_of_format_1 else seal.version
    need = f"handler {spec.handler!r}"
    need += f" at version {version!r}" if version and version != ANY_VERSION else ""
    tags = spec.needs if seal.needs is None else seal.needs
    return need + (f" and tags {', '.join(map(repr, tags))}" if tags else "")
