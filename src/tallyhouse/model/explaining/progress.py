"""Accounts for a round that has not sealed, as its shard's leader sees it now."""

from typing import Literal

from msgspec import Struct

from tallyhouse.text import counted

_LABELS = {"waiting": "waiting for a free slot", "unoffered": "not offered, for lack of workers"}


class Progress(Struct, kw_only=True):
    """`str()` gives it as text. Times are in seconds."""

    job: str
    round: int
    key: str | None
    state: Literal["queued", "open"]
    elapsed: float  # since its start, or since it was submitted if it is queued
    deadline: float
    seats: dict[str, int]  # by label; they add up to the fan-out
    ahead: int = 0  # inputs before it in the queue
    cause: str = ""  # why it is queued, or how the job of an open round is slowed
    holds_up: int = 0  # later rounds that cannot seal before it, if it is its job's oldest
    behind: "Progress | None" = None  # the job's oldest unsealed round, if that is another

    def __str__(self) -> str:
        lines = self._account()
        if self.holds_up:
            lines.append(f"It holds up {counted(self.holds_up, 'later round')}, since rounds seal in order.")
        if self.behind:
            lines += ["", f"Rounds seal in order, so it is held up by round {self.behind.round}."]
            lines += self.behind._account()
        return "\n".join(lines)

    def _account(self) -> list[str]:
        name = f"Round {self.round} of {self.job!r}" + ("" if self.key is None else f" (key {self.key!r})")
        if self.state == "queued":
            behind = f", behind {counted(self.ahead, 'input')}" if self.ahead else ""
            return [
                f"{name} has been queued for {self.elapsed:.1f} s{behind}: {self.cause}.",
                f"Its deadline of {self.deadline:g} s is not running yet.",
            ]
        seats = (f"{count:,} {_LABELS.get(label, label)}" for label, count in self.seats.items() if count)
        return [
            f"{name} is open, {self.elapsed:.1f} s into its deadline of {self.deadline:g} s.",
            f"Its seats: {', '.join(seats)}.",
            *([f"Its job is held back: {self.cause}."] if self.cause else []),
        ]
