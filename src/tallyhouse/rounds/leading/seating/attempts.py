"""How far the offers of one round's seats have got. The log keeps all of it.

Each offer of a seat belongs to a numbered **attempt**, which its ticket names. An attempt only moves forward:

    dealt -> sent -> reached -> dropped, drained or handed back

    sent         a gateway wrote the task to a worker
    reached      the worker acknowledged it, or a gateway that could hear found it dead or silent afterwards
    dropped      the worker's own connection closed, or a deaf gateway found it silent, before it acknowledged
    drained      the worker gave the task up because it was leaving
    handed back  the worker could not take it, as it has had another seat in the round
    declined     it was handed back, and the worker says that it never started the task

News of an earlier attempt is ignored, and news of the current one is merged by union. So reports may come in
any order, any number of times, from any gateway.

An attempt that never reached a worker was lost by the coordinator. Dealing that seat again keeps the number,
and costs none of the job's `attempts`. One that was drained or handed back costs none either, but it uses up
a number, of which a ticket has room for 64. So does one whose seat is dealt again in order to move it: see
moves.py.

An attempt is also **excused** if nothing shows that its worker let the seat down: that worker was lost with
its gateway and has not been heard since, or it has connected again without ever having had the task.
"""

from tallyhouse.rounds.leading.seating.unacknowledged import Unacknowledged
from tallyhouse.rounds.replicated.state import SeatLog
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.mesh import LAST_ATTEMPT, Progress


class Counts:
    """A small count for each seat. Layer n has the seats whose count is over n."""

    __slots__ = ("layers",)

    def __init__(self, layers: list[Bitmap]) -> None:
        self.layers = layers

    def add_one(self, seats: Bitmap) -> None:
        for count, layer in enumerate(self.layers):
            self.layers[count], seats = layer | seats, layer & seats
        if seats:
            self.layers.append(seats)

    def at_least(self, count: int, seats: Bitmap) -> Bitmap:
        """Those of these seats whose counts are."""
        if count > len(self.layers):
            return 0
        return seats & self.layers[count - 1] if count else seats

    def exactly(self, count: int, seats: Bitmap) -> Bitmap:
        if not self.layers:
            return 0 if count else seats
        return self.at_least(count, seats) & ~self.at_least(count + 1, seats)


class Attempts:
    def __init__(self, seats: Bitmap, allowed: int) -> None:
        self.unsent = seats  # no gateway has the seat, or has had it since it last gave it back untried
        self.redealt = 0  # more than one worker may have had it
        self.started = 0  # by a worker, in an attempt that cost nothing
        self.excused = self._acknowledged = 0  # in the current attempt
        self.unacknowledged = Unacknowledged()
        self.recalled: set[tuple[int, int]] = set()  # seats, each with a worker. It is not logged.
        self.moving = 0  # about to be dealt again, though their workers keep them meanwhile,
        self.doubled = 0  # and those that have been, until one of the two has let go. Neither is logged.
        self.sent = self.reached = self.dropped = self.drained = self.handed_back = (
            0  # in the current attempt
        )
        self._seats, self._allowed = seats, allowed
        self._numbers = Counts([])  # of the current attempt
        self.failers = Counts([])  # the workers whose results failed it, which the log has as results
        self._retries = Counts([])  # the earlier attempts that count
        self._offers = Counts([])  # the earlier offers that may have reached a worker, whatever they cost

    def widen(self, seats: Bitmap) -> None:
        self.unsent |= seats & ~self._seats
        self._seats = seats

    def restore(self, log: SeatLog) -> None:
        self._numbers = Counts(list(map(unpack, log.numbers)))
        self._retries = Counts(list(map(unpack, log.retries)))
        self._offers = Counts(list(map(unpack, log.offers or log.numbers)))  # format 6 has only those
        self.unsent, self.redealt = unpack(log.unsent), unpack(log.redealt) | self.retried
        self.sent = bitmaps.union(map(unpack, log.zones.values())) & ~unpack(log.outdated)
        self.reached, self.dropped = unpack(log.reached), unpack(log.dropped)
        self.handed_back, self.drained = unpack(log.handed_back), unpack(log.drained)
        self.started, self.excused = unpack(log.started), unpack(log.excused)

    def to_log(self, zones: dict[str, Bitmap], version: str | None) -> SeatLog:
        return SeatLog(
            zones={zone: pack(seats) for zone, seats in zones.items()},
            retries=list(map(pack, self._retries.layers)),
            unsent=pack(self.unsent),
            version=version,
            numbers=list(map(pack, self._numbers.layers)),
            offers=list(map(pack, self._offers.layers)),
            outdated=pack(bitmaps.union(zones.values()) & ~self.sent),
            redealt=pack(self.redealt),
            reached=pack(self.reached),
            dropped=pack(self.dropped),
            handed_back=pack(self.handed_back),
            drained=pack(self.drained),
            started=pack(self.started),
            excused=pack(self.excused),
        )

    def deal(self, seats: Bitmap) -> None:
        self._offers.add_one(seats & self._latest_offers & ~self._offers.at_least(LAST_ATTEMPT, seats))
        if ended := seats & self.reached:
            self._numbers.add_one(ended)
            self._retries.add_one(ended & ~(self._free | self.moving))
            self.started |= ended & self.excused & ~self.handed_back
            self.sent &= ~ended
            self.reached &= ~ended
            self.dropped &= ~ended
            self.drained &= ~ended
            self.handed_back &= ~ended
        self.excused &= ~seats
        self._acknowledged &= ~seats
        self.unacknowledged.forget(seats)
        self.started |= seats & self.moving
        self.doubled = self.doubled & ~seats | seats & self.moving
        self.redealt |= seats & ~self.unsent
        self.unsent &= ~seats

    def later_attempts(self, seats: Bitmap) -> list[tuple[int, bytes]]:
        """Those of these seats that are past their first attempt, under each attempt's number."""
        if not self._numbers.layers:
            return []
        numbered = [(n, self._numbers.exactly(n, seats)) for n in range(1, len(self._numbers.layers) + 1)]
        return [(number, pack(theirs)) for number, theirs in numbered if theirs]

    def hear(self, progress: Progress) -> bool:
        """Returns whether any of it is news."""
        before = self._stages
        current = self._numbers.exactly(progress.attempt, self._seats)
        if progress.dropped or progress.drained or progress.handed_back:
            self.drained |= current & unpack(progress.drained)
            self.dropped |= current & unpack(progress.dropped)
            self.handed_back |= current & unpack(progress.handed_back)
            undeclined = unpack(progress.handed_back) & ~unpack(progress.declined)
            self.started |= self._seats & (undeclined | unpack(progress.drained))
        self.reach(current & unpack(progress.reached) | self.dropped | self.drained | self.handed_back)
        self.sent |= current & unpack(progress.sent)
        if self._allowed == 1 and progress.attempt < LAST_ATTEMPT:  # no other gateway has had the seat
            declined = current & unpack(progress.declined)
            self.unsent |= declined
            self.redealt |= declined
        return before != self._stages

    def note_workers(self, progress: Progress, session: int, clock: float) -> None:
        """Those that were sent tasks, and were lost before they acknowledged them."""
        current = self._numbers.exactly(progress.attempt, self._seats)
        self._acknowledged |= current & unpack(progress.reached) & ~unpack(progress.unheard)
        self.unacknowledged.forget(self._acknowledged)
        if progress.unacknowledged:
            self.unacknowledged.note(progress, current & ~self._acknowledged, session, clock)

    @property
    def _free(self) -> Bitmap:
        return self.handed_back | self.drained | self.excused

    @property
    def _stages(self) -> tuple[Bitmap, ...]:
        return (
            self.sent,
            self.reached,
            self.dropped,
            self.drained,
            self.handed_back,
            self.unsent,
            self.started,
        )

    def offers(self, queued: Bitmap) -> Counts:
        """How many workers each seat has been offered to. One at a lost gateway counts as having been."""
        counts = Counts(self._offers.layers.copy())
        counts.add_one(self._latest_offers & (self.sent | ~queued))
        return counts

    def failed_by_all(self, seats: Bitmap) -> Bitmap:
        """Those of these seats that no worker can still have, since each that was offered it has failed."""
        for count, layer in enumerate(self.offers(0).layers, 1):
            seats &= ~layer | self.failers.at_least(count, seats)
        return seats

    @property
    def _latest_offers(self) -> Bitmap:
        return self._seats & (self.sent | ~self.unsent)

    def still_current(self, progress: list[Progress]) -> Bitmap:
        """The seats that one gateway sent out in the attempts that they are now in."""
        return bitmaps.union(self._numbers.exactly(each.attempt, unpack(each.sent)) for each in progress)

    def reach(self, seats: Bitmap) -> None:
        self.sent |= seats
        self.reached |= seats

    def fail(self, seats: Bitmap) -> None:
        """Either of two workers may have, and the other's attempt goes on."""
        doubled, self.doubled = seats & self.doubled, self.doubled & ~seats
        self._retries.add_one(doubled)
        self.excused &= ~seats
        self._acknowledged |= seats
        self.unacknowledged.forget(seats)
        self.reach(seats & (self.sent | ~doubled))

    def past(self, attempt: int, seats: Bitmap) -> Bitmap:
        """Those of these seats that are in a later attempt."""
        return self._numbers.at_least(attempt + 1, seats)

    def hand_back(self, seats: Bitmap) -> None:
        self.reach(seats)
        self.handed_back |= seats
        self.started |= seats

    @property
    def retried(self) -> Bitmap:
        return self._retries.at_least(1, self._seats)

    @property
    def at_last_worker(self) -> Bitmap:
        """As many workers have had it as it has attempts, whether or not each used one."""
        return self._numbers.at_least(self._allowed - 1, self._seats)

    @property
    def offered(self) -> Bitmap:
        """A worker may have started its task."""
        return self.sent & ~self.handed_back | self.retried | self.started

    @property
    def spent(self) -> Bitmap:
        """Seats that may not be dealt again. A job with one attempt never risks a second run."""
        if self._allowed == 1:
            return self._seats & ~self.unsent
        last = self._retries.at_least(self._allowed - 1, self.reached & ~self._free)
        return last | self._numbers.at_least(LAST_ATTEMPT, self.reached)

    @property
    def taken(self) -> Bitmap:
        """Seats that a worker had, so that only evidence about that worker can have ended the attempt.

        A dropped seat is dealt again while it has attempts, since its worker may be alive without it.
        """
        return self.reached & ~(self.handed_back | (self.dropped and self.dropped & ~self.spent))
