"""Accounts for every seat of a round from its seal alone, so it works long after the workers are gone."""

from collections.abc import Iterator
from textwrap import indent

from msgspec import Struct

from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import SEAT_STATES, SealRecord, Status
from tallyhouse.text import columns, counted, printable

_CLOSED = {"quorum": "on its quorum", "deadline": "at its deadline", "decided": "once the vote was decided"}
_BARS = " ▁▂▃▄▅▆▇█"


class Explanation(Struct, frozen=True, kw_only=True):
    """`str()` gives it as text. Times are in seconds."""

    job: str
    round: int
    key: str | None
    status: Status
    closed_by: str
    elapsed: float
    deadline: float
    fanout: int
    floor: int
    quorum: int
    late: int
    eligible: int  # live workers that had the handler and tags
    seats: dict[str, int]  # by state; they add up to the fan-out
    zones: dict[str, dict[str, int]]  # the same for each zone
    failures: dict[str, int]  # failed seats by reason
    causes: list[str]  # a sentence for each kind of seat that gave no fresh result, largest first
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
        "causes": causes(seal, spec),
    }
    copied = {name: getattr(seal, name) for name in Explanation.__struct_fields__ if name not in derived}
    return Explanation(**copied, **derived)  # type: ignore[arg-type]


def causes(seal: SealRecord, spec: JobSpec) -> list[str]:
    found = sorted(_causes(seal, spec), key=lambda cause: -cause[0])
    return [f"{counted(seats, 'seat')} {text}" for seats, text in found if seats]


def _causes(seal: SealRecord, spec: JobSpec) -> Iterator[tuple[int, str]]:
    if seal.closed_by == "deadline":
        slow = f"the workers were slower than the deadline of {seal.deadline:g} s"
        yield seal.owed, f"still owed: {slow}. Raise the deadline, or speed up the handler."
    else:
        yield seal.owed, "still owed by live workers: the round did not need to wait for them."
    yield seal.silent, "lost to workers that went silent: they died, froze or were cut off."
    reasons = ", ".join(f"{count:,} {reason}" for reason, count in seal.failures.items())
    yield seal.failed, f"failed: {reasons}."
    yield seal.unoffered, f"never offered: {_why_unoffered(seal, spec)}"


def _why_unoffered(seal: SealRecord, spec: JobSpec) -> str:
    need = f"handler {spec.handler!r}"
    need += f" at version {spec.version!r}" if spec.version else ""
    need += f" and tags {', '.join(map(repr, spec.needs))}" if spec.needs else ""
    idle = seal.eligible - (seal.fanout - seal.unoffered - seal.silent)
    if not seal.eligible:
        return f"no live worker had {need}. Start some, or check those names."
    if idle <= 0:
        only = f"only {counted(seal.eligible, 'live worker')} had {need}"
        return f"{only}, and a worker takes one seat a round. Add workers, or lower the fan-out."
    if seal.status == "complete" and seal.closed_by != "deadline":
        return "the round closed before a worker was free, or their gateway was lost."
    busy = f"{idle:,} of the {counted(seal.eligible, 'live worker')} with {need} were busy"
    other = "benched for failing, or on a gateway that was lost"
    return f"{busy}, {other}. Unless a node failed, add workers or slots, or keep fewer rounds open."
