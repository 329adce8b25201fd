"""One input of a `map`, from when it is taken until its outcome is handed over."""

from collections.abc import Callable
from dataclasses import dataclass

from tallyhouse.client.stowing import sent_bytes
from tallyhouse.errors import Conflict, JobClosed
from tallyhouse.model.seal import SealRecord

Key = str | int  # a number stands for its digits
OnConflict = Callable[[Key, Conflict], object]  # given a key that has another input, and the error


@dataclass(slots=True, eq=False)
class Item:
    key: str
    input: bytes
    input_hash: bytes
    raw_hash: bytes = b""  # see Submit
    place: int = 0  # among the run's inputs
    given_key: Key = ""
    is_draft: bool = False  # its run has a later input for its key
    outcome: SealRecord | Exception | None = None
    is_done: bool = False  # its outcome is final
    seal: SealRecord | None = None  # of its latest round
    grade: SealRecord | None = None  # of its latest that was not short
    fallback: SealRecord | Exception | None = None  # while it is recalled: its outcome, should that fail
    is_withdrawn: bool = False  # its driver has cancelled it, so it gets no new round
    is_regraded: bool = False  # its key had a cut round, which this run asked again
    only_found: bool = False  # its latest submit could start no round
    round: int = 0  # the latest that a submit gave it
    seen: int = 0  # a count of the job's changes from before any cancel of it: see Caller
    asks: int = 0  # rounds of its that have sealed, under its present version
    lost_workers: bool = False  # in an earlier round of this run
    is_excused: bool = False  # its seal does not show that it caused the last such loss
    asked_apart: bool = False
    outages_before: int = 0  # how many the shard had reported when it was last sent
    slowdowns_before: int = 0  # likewise
    was_probe: bool = False  # it was asked again with nothing to show that the provider was back
    had_fair_ask: bool = False  # it was asked again once the provider was back
    reused: bool = False  # its round was there before this run
    was_sealed: bool = False  # already when it was found, so nothing that this run has met touched it
    expired: int = 0  # a reused round, whose seal was gone by the time that it was read

    def size(self, most_bytes: int) -> int:
        """In a call, if an input of over so many goes to the store."""
        return sent_bytes(self.input, most_bytes) + len(self.key.encode())

    @property
    def is_answered(self) -> bool:
        return self.round > 0

    @property
    def has_grade(self) -> bool:
        return isinstance(self.outcome, SealRecord) and self.outcome.status != "short"

    @property
    def is_conflict(self) -> bool:
        return isinstance(self.outcome, Conflict) and not isinstance(self.outcome, JobClosed)

    def start_over(self) -> None:
        """For another version."""
        self.outcome = self.seal = self.grade = self.fallback = None
        self.lost_workers = self.is_excused = self.asked_apart = self.was_probe = self.had_fair_ask = False
        self.asks = 0
