"""Feeds committed entries to the service, and takes and installs its snapshots."""

import math
from random import Random

from tallyhouse.consensus.disk import MarkGoneError, Save, Scrub, Snapshot
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.service import AstrayError, Service
from tallyhouse.consensus.transfer import Incoming
from tallyhouse.consensus.tuning import Tuning

REST_TIMES = 3  # as long as a snapshot took, in which the log may grow
RESTING_INTERVALS = 8  # to so many
ADVICE = "See 'Replicas that differ' in docs/recovery.md"
CORRUPT_ADVICE = f"it answers nothing until it has a peer's state. {ADVICE}"


class Machine:
    def __init__(self, service: Service, log: Log, tuning: Tuning, random: Random) -> None:
        self.service = service
        self.applied = 0
        self.fed_index = self.fed_term = 0  # of the last entry or snapshot that the service took
        self.agreed: int | None = None  # the last digest that it was seen to share with a quorum
        self.snapshot_index = 0
        self.snapshot_wanted = False
        self.saving = False
        self.error = ""
        self.corrupt_at = 0  # the entry that the service could not take, or after which it differed,
        self.corrupt_alarm = ""  # and why
        self.is_held_back = False  # by its owner, from serving as leader
        self.is_fenced = False  # likewise, but its state stays a witness
        self.is_witness = True  # its state has a say in which is the majority's
        self.settled_at = -math.inf  # until then a routine snapshot may wait
        self._log = log
        self._tuning = tuning
        self._random = random
        self._retry_at = self._scrub_at = self._rested_at = -math.inf
        self._saving_since = math.inf
        self._saved_work = 0
        self._draw_interval()

    @property
    def backlog(self) -> int:
        return 0 if self.corrupt_at else self._log.commit - self.applied

    @property
    def may_serve(self) -> bool:
        return not (self.corrupt_at or self.is_held_back or self.is_fenced)

    def digest(self) -> int | None:
        return self.service.digest() if self.is_witness and not self.corrupt_at else None

    @property
    def is_confirmed(self) -> bool:
        """Whether a quorum has been seen to share its state."""
        return self.agreed is not None and self.digest() == self.agreed

    def uncompared(self) -> int:
        """`fed_index`, if the state there has yet to be compared with a quorum's. Otherwise 0."""
        return 0 if self.digest() in (None, self.agreed) else self.fed_index

    def overrule(self, whose: str) -> None:
        self._mark_corrupt(error := AstrayError(f"its state differs from {whose}"))
        self.corrupt_at = self.applied  # an idle group may log no next entry
        self.service.overrule(error)

    def _mark_corrupt(self, error: AstrayError) -> None:
        self.corrupt_at = self.applied + 1
        self.corrupt_alarm = f"it cannot apply entry {self.corrupt_at}: {error}; {CORRUPT_ADVICE}"

    def hold_back(self, is_held_back: bool) -> None:
        """The owner is choosing among the replicas' states, and may choose a minority's."""
        self.is_held_back = is_held_back
        self.is_witness &= not is_held_back

    def apply(self, now: float) -> None:
        if not self.backlog:
            return
        last = min(self._log.commit, self.applied + self._tuning.apply_entries)
        last = min(last, self._log.batch_end(self.applied + 1, self._tuning.apply_bytes))
        for entry in self._log.entries(self.applied + 1, last):
            self.applied += 1
            if entry.data is not None:
                try:
                    self.service.apply(entry.data, now)
                except AstrayError as error:
                    self.applied -= 1
                    self._mark_corrupt(error)
                    break
                self.fed_index, self.fed_term = self.applied, entry.term
        self._log.evict(self.applied, self._tuning.memory_bytes)

    def restore(self, snapshot: Snapshot, now: float) -> None:
        self.service.restore(snapshot.data, now)
        self.applied = self.fed_index = self.snapshot_index = snapshot.position.index
        self.is_witness, self._saved_work = True, self.service.work()
        self.fed_term, self.corrupt_at, self.corrupt_alarm = snapshot.position.term, 0, ""

    def is_mended_by(self, index: int) -> bool:
        """Whether it is corrupt, and a snapshot at this index would end that."""
        return 0 < self.corrupt_at <= index

    def use_up_log(self, incoming: Incoming, now: float) -> bool:
        """Applies some of the committed entries that a snapshot will replace. Returns whether none is left.

        A snapshot lacks what its entries stored outside the state, and this log may be one of a bare majority
        that has it. Nobody may have said that the last entries committed. But a term has one run of entries,
        so if the snapshot is further along that run than this state is, the next one here did commit.
        """
        log = self._log
        if log.commit < log.last and not (self.backlog or self.corrupt_at):
            ahead = self.service.terms_ahead(incoming.assemble())
            unsure = range(log.commit + 1, min(log.last, incoming.position.index) + 1)
            log.commit = next((index for index in unsure if log.term(index) in ahead), log.commit)
        is_used_up = not self.backlog
        self.apply(now)
        return is_used_up

    def installing(self, incoming: Incoming) -> Save:
        """What a state that is corrupt has stored is set aside first, or a restart would trust it."""
        mends = self.is_mended_by(incoming.position.index)
        prepare = self.service.set_aside if mends else self.service.flush()

        def produce() -> bytes:
            prepare()
            return incoming.assemble()

        return Save(incoming.position, produce, gives_back=True)

    def may_save(self, now: float) -> bool:
        return not self.saving and now >= self._retry_at

    def next_save(self, purge: bool, now: float) -> Save | None:
        if self.saving:
            self._rested_at = now + REST_TIMES * (now - self._saving_since)
        stretch = RESTING_INTERVALS if now < self._rested_at else 1
        intervals = max(
            (self.applied - self.snapshot_index) / self._interval_entries,
            self._log.size_bytes(self.snapshot_index, self.applied) / (self._interval_bytes * stretch),
            (self.service.work() - self._saved_work) / (self._interval_work * stretch),
        )
        due = purge or self.snapshot_wanted or intervals >= (2 if now < self.settled_at else 1)
        if not due or self.corrupt_at or not self.may_save(now):
            return None
        self._saving_since, self._saved_work = now, self.service.work()
        return Save(self._log.position(self.applied), self.service.snapshot(), purge)

    def next_scrub(self, now: float) -> Scrub | None:
        if now < self._scrub_at or self.saving or self.snapshot_wanted:
            return None
        self._scrub_at = math.inf
        return Scrub(self.snapshot_index)

    def scrubbed(self, damage: OSError | None, now: float) -> None:
        """The state in memory is sound, so a new snapshot makes any damaged file needless."""
        self._scrub_at = now + self._tuning.scrub_s
        if damage and not isinstance(damage, MarkGoneError):
            self.error = f"{damage}, and is being replaced"
            self.snapshot_wanted = True

    def save_failed(self, error: OSError, now: float) -> None:
        self.error = f"cannot store a snapshot: {error.strerror or error}"
        self.snapshot_wanted = True  # only a success clears the alarm
        self._retry_at = now + self._tuning.snapshot_retry_s

    def saved(self, save: Save) -> None:
        """Cut the log. Except in a purge, leave half an interval for a follower that is just behind."""
        index = save.position.index
        self._log.cut(min(index if save.purge else (self.snapshot_index + index) // 2, self.applied))
        self.snapshot_index, self._saving_since = index, math.inf
        self.snapshot_wanted = False
        self.error = ""
        self._draw_interval()

    def _draw_interval(self) -> None:
        """Replicas that paused for a snapshot together would hold up a commit."""
        share = self._random.uniform(0.75, 1.25)
        self._interval_entries = share * self._tuning.snapshot_entries
        self._interval_bytes = share * self._tuning.snapshot_bytes
        self._interval_work = share * self._tuning.snapshot_work
