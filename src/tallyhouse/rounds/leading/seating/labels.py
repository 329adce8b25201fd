"""Promise 4: what became of each seat of a round. roll_call.py may then put a seat back in the base.

No label is ever stored. Each is derived, whenever it is needed, from the evidence as it then stands. The
evidence is made of unions of what gateways last said, so neither the order of their reports nor a repeat of
one can change a label.

A set of seats is a bitmap. `SeatTable.evidence` gathers the sets, and `Offers.labels` adds the counts of
workers and calls `label`. A seat takes the first label that fits:

    fresh       its result is in the round
    failed      its result failed it, and no other worker can have had it
    running     a gateway that is up to date says that a live worker holds it
    unknown     the cluster cannot tell whether a live worker holds it
    waiting     it needs a worker, and a live one with no seat in the round could take it
    unknown     it needs a worker, and one that could take it may be on its way back
    unknown     its worker is still awaited: see waits.py
    failed      a result failed it, and nobody owes it now
    silent      a worker had it, or may have had it and no other could take it
    unoffered   no worker had it, and none could

A seat **needs a worker** unless one is known to have taken its current attempt (see attempts.py). So a task
that the coordinator lost on its way is dealt again, and nobody guesses whether it arrived. One that has
failed for good needs none, but any other worker that has it still owes it.

With `seats_per_worker`, a worker is a candidate or an absentee once for each seat that it may still take.

Running, waiting and unknown seats are **owed**. The quorum is a share of the **base**: the fresh and owed
seats. These always hold, and tests/seats/test_labels.py checks them on random evidence:

- Each seat has exactly one label.
- No more seats are waiting than there are candidates.
- A seat is silent or unoffered only when no trouble in the cluster could explain why nobody owes it.
"""

from typing import NamedTuple

from tallyhouse.wire.bitmaps import Bitmap, lowest


class Evidence(NamedTuple):
    seats: Bitmap  # all of the round's
    fresh: Bitmap = 0
    failed: Bitmap = 0  # by any of its workers
    retried: Bitmap = 0  # dealt again after a worker may have had it
    running: Bitmap = 0
    doubted: Bitmap = 0  # its worker, or the gateway that it was dealt to, cannot be judged
    queued: Bitmap = 0  # dealt to a gateway, which has not said that it found a worker
    offered: Bitmap = 0  # a worker may have had it
    taken: Bitmap = 0  # a worker had it, in its current attempt
    spent: Bitmap = 0  # has had all of its attempts
    candidates: int = 0  # live, matching, unbenched workers with no seat in the round
    absentees: int = 0  # at most so many more such workers may be reconnecting
    unclaimed: Bitmap = 0  # a lost gateway may have given it to a worker that has yet to come back with it
    failed_for_good: Bitmap = 0  # in any attempt, and in a way that another worker would too
    awaited: Bitmap = 0  # a worker may have it, whose patience has not run out
    barred: Bitmap = 0  # every candidate has had it, as can be with `seats_per_worker`


class Labels(NamedTuple):
    """Each seat is in exactly one."""

    fresh: Bitmap
    running: Bitmap
    waiting: Bitmap
    unknown: Bitmap
    silent: Bitmap
    failed: Bitmap
    unoffered: Bitmap

    @property
    def owed(self) -> Bitmap:
        return self.running | self.waiting | self.unknown

    def trying(self, tries: Bitmap) -> "Labels":
        """As they will be once these seats have been dealt again. An awaited one is also still unknown."""
        return self._replace(waiting=self.waiting | tries, failed=self.failed & ~tries) if tries else self


def label(evidence: Evidence) -> Labels:
    given_up, final = evidence.failed & ~evidence.retried, evidence.failed & evidence.failed_for_good
    rest = evidence.seats & ~(evidence.fresh | given_up)  # the seats that have no label yet
    running = rest & evidence.running
    rest &= ~running

    # A seat that is out of attempts, though no worker is known to have had it, was lost by the coordinator.
    vacant = rest & ~(evidence.taken | evidence.queued | final)
    unknown = (rest & evidence.doubted) | (vacant & evidence.spent)
    rest &= ~unknown

    needs_worker = rest & (vacant | evidence.queued & ~final)
    # An unclaimed seat may have a worker already, and a second one could take no other seat in the round.
    # So it is dealt again only if candidates can be spared. Otherwise it is unknown until its grace ends.
    unclaimed = needs_worker & evidence.unclaimed
    if evidence.candidates < needs_worker.bit_count() + unclaimed.bit_count():
        unknown |= unclaimed
        needs_worker &= ~unclaimed
        rest &= ~unclaimed

    # Each candidate keeps one seat waiting, queued seats first. Each absentee keeps one more unknown.
    fillable = needs_worker & ~evidence.barred
    waiting = lowest(fillable & evidence.queued, evidence.candidates)
    waiting |= lowest(fillable & vacant, evidence.candidates - waiting.bit_count())
    unknown |= lowest(needs_worker & ~waiting, evidence.absentees)
    unknown |= rest & evidence.awaited & ~waiting
    rest &= ~(waiting | unknown)

    failed = (given_up | (rest & evidence.failed)) & ~evidence.fresh
    silent = rest & evidence.offered & ~failed
    return Labels(evidence.fresh, running, waiting, unknown, silent, failed, rest & ~(failed | silent))


def forfeited(evidence: Evidence, labels: Labels) -> Bitmap:
    """The unanswered seats that are lost for good: no attempt is left, and no worker is awaited.

    Those that the coordinator lost are unknown, and so stay in the base.
    """
    awaited = evidence.doubted | evidence.awaited | evidence.unclaimed | evidence.queued
    return evidence.spent & (labels.silent | labels.unknown & ~awaited)
