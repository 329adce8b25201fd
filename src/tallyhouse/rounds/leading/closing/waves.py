"""Decides what follows a wave of a round's seats: its seal, or another wave.

Such a round's own fan-out is that of the waves offered so far, and an entry widens it. So its floor, quorum,
labels and seal need no rule of their own. A wave ends only when no seat is awaited, whatever its quorum, so
that the order in which results came cannot matter.
"""

from collections.abc import Generator

from tallyhouse.model.seal import ClosedBy
from tallyhouse.model.stopping import evidence, is_met
from tallyhouse.rounds.leading.closing import sealing
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.sheets import gathering
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of


def why_close(
    machine: Machine,
    rounds: OpenRounds,
    open_round: OpenRound,
    labels: Labels,
    forfeited: Bitmap,
    entry: Entry,
    allowance: Allowance,
    offers: Offers,
) -> ClosedBy | None:
    """Before its deadline. If it does not close, the entry may give it another wave."""
    round_, key = open_round.round, open_round.round.key
    if labels.owed & ~forfeited or key in entry.widened:
        return None
    if has_floor := labels.fresh.bit_count() >= round_.spec.floor_count:
        if open_round.judging is None or open_round.judging[0] != labels.fresh:
            open_round.judging = labels.fresh, _judge(round_, machine.sheets[key].accepted_runs, entry.runs)
        is_sure = allowance.advance(job_of(key), open_round.judging[1])
        if is_sure is None:
            rounds.look_again(open_round, entry.clock)
            return None
        open_round.judging = None
        if is_sure:
            return "decided"
    lacks_workers = labels.unoffered or not (has_floor or offers.may_have_worker(open_round, labels))
    if round_.next_fanout == round_.spec.fanout or lacks_workers:
        return sealing.why_close(open_round, labels, forfeited, entry.clock, is_decided=True)
    entry.widened.append(key)
    open_round.seats.widen(round_.next_fanout)
    rounds.note_unlogged(key)
    rounds.touch([key])
    return None


def _judge(round_: Round, runs: memoryview, new_runs: bytes) -> Generator[bytes, None, bool]:
    spec, pieces = round_.spec, []
    assert spec.until
    found = yield from gathering(round_.key, runs, new_runs)
    for piece in evidence(spec.aggregate).pieces(found.values, 0):
        pieces.append(piece)
        yield b""
    return is_met(spec.until, spec.aggregate, b"".join(pieces))
