"""Describes the rounds that are due a report, as many at a time as a leader can read in one step.

A description is **plain** if each seat waits for a slot or is with its first worker. Small rounds with the
same plain description share one `RoundSeats`, which costs the leader little: see rounds/leading/quiet.py.
A new leader is told it again without another look at the round, unless something has happened to that since.
"""

from collections.abc import Callable

from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.wire.mesh import QUIET_SEATS, RoundSeats

# What reading them costs a leader, where a round that has a seat table already costs 1.
WAKING_COST = 3.0  # a small round whose description is not plain, since it may need one
BUNDLE_COST = 0.5  # a plain description,
PLAIN_COST = 0.05  # and each round that it is true of

_decode = Decoder(RoundSeats).decode


def take(
    unreported: dict[Assignment, bool], describe: Callable[[Assignment], RoundSeats], budget: float
) -> tuple[list[RoundSeats], float]:
    """Returns the first of them, and what is left of the budget."""
    reports, taken = [], []
    plain: dict[tuple[int, bytes], list[int]] = {}  # keys, by `fills` and the rest
    for round_, has_changed in unreported.items():
        if budget <= 0:
            break
        taken.append(round_)
        if has_changed or not round_.told:
            report = describe(round_)
            if round_.is_wide or not _is_plain(report):
                round_.told, report.alike = b"", tuple(round_.alike)
                reports.append(report)
                budget -= (1 + len(round_.alike)) * (WAKING_COST if _is_small(report) else 1)
                continue
            report.key = report.fills = 0
            round_.told = encode(report)
        plain.setdefault((round_.fills, round_.told), []).extend(keys := round_.keys)
        budget -= BUNDLE_COST + PLAIN_COST * len(keys)
    for round_ in taken:
        del unreported[round_]
    for (fills, told), (key, *alike) in plain.items():
        reports.append(replace(_decode(told), key=key, fills=fills, alike=tuple(alike)))
    return reports, max(0.0, budget)


def _is_small(report: RoundSeats) -> bool:
    return max(len(report.running), len(report.waiting)) <= QUIET_SEATS // 8


def _is_plain(report: RoundSeats) -> bool:
    """And small. It must name no time, since a new leader's clock may differ."""
    if not _is_small(report) or report.seated_by_tag:
        return False
    if report.absences or report.ended or report.withdrawn or report.finished or report.holders:
        return False
    return all(each.sent == report.running and not each.attempt for each in report.progress)
