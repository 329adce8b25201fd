"""The values of a large round, kept in history as pages.

A seal is one entry of the log and one record of history, and at 64 MiB either would stop a shard. So a result
past `limits.RESULT_BYTES` is *stored apart*: the seal holds only its hash. Every replica already has the
values, as the round's accepted runs, and cuts those into pages. A reader fetches the pages, combines the
values itself and checks the hash. With `keep_values`, many values are read from the same pages.

- Pages are stored as they fill, so the disk's work is spread over the round, at the pace of the log.
- Every page is `PAGE_BYTES` long but the last, which is shorter and may be empty.
- The last page is stored with the seal. Until then a round's pages mean nothing.
"""

import hashlib
import itertools
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.aggregates import Aggregate
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.seal import KeptValues, SealRecord, reference_to
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import contributions
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.history import DROP
from tallyhouse.wire.mesh import round_key

PAGE_BYTES = limits.MIB
MANY_BYTES = 8 * limits.MIB  # of values. With fewer, a round's pages can wait for its seal.
SEALED_WITHIN_S = 600.0  # of its deadline, or else pages stored earlier would expire too soon

Stored = tuple[bytes, bytes, float]  # a record's key, body and expiry


def keeps_values_apart(round_: Round, results: RoundResults) -> bool:
    return round_.spec.keep_values and results.blob_bytes > MANY_BYTES


def take_filled(round_: Round, results: RoundResults) -> Iterator[Stored]:
    """The pages that an open round has newly filled, if its seal may need them."""
    may_need = round_.spec.keep_values or round_.spec.aggregate.grows
    if may_need and results.blob_bytes > MANY_BYTES:
        filled = len(results.accepted_runs) // PAGE_BYTES
        yield from _pages(round_, results, range(round_.pages, filled), round_.due + SEALED_WITHIN_S)
        round_.pages = filled


def at_seal(round_: Round, results: RoundResults, are_needed: bool, clock: float) -> Iterator[Stored]:
    """The rest of the pages, or an order to drop those that were stored in vain."""
    if are_needed:
        last_in_time = round_.due + SEALED_WITHIN_S
        first = round_.pages if clock <= last_in_time or _kept_s(round_) == math.inf else 0
        last = len(results.accepted_runs) // PAGE_BYTES
        yield from _pages(round_, results, range(first, last + 1), max(last_in_time, clock))
    elif round_.pages:
        yield DROP + records.pages_prefix(round_.key >> 32, round_.number), b"", clock


def _pages(round_: Round, results: RoundResults, pages: range, sealed_by: float) -> Iterator[Stored]:
    for page in pages:
        body = bytes(results.accepted_runs[page * PAGE_BYTES : (page + 1) * PAGE_BYTES])
        yield records.page_key(round_.key >> 32, round_.number, page), body, sealed_by + _kept_s(round_)


def _kept_s(round_: Round) -> float:
    """As long as the seal if its result may need them, and otherwise as long as the contributors."""
    spec = round_.spec
    return min(spec.keep or math.inf, math.inf if spec.aggregate.grows else spec.keep_contributors)


async def read_all(read: Callable[[int], Awaitable[bytes]]) -> AsyncIterator[bytes]:
    """One at a time, so that other readers of the same replica get their turns."""
    for page in itertools.count():
        body = await read(page)
        yield body
        if len(body) < PAGE_BYTES:
            return


def with_result(seal: SealRecord, aggregate: Aggregate, pages: list[bytes]) -> SealRecord:
    """The seal with its whole result in place of the hash. Its digest holds for both."""
    values = contributions(round_key(seal.job_id, seal.round), b"".join(pages)).values
    result = aggregate.combine(values, seal.fanout - seal.fresh)
    if reference_to(hashlib.sha256(result).digest()) != seal.result:
        raise TallyhouseError(
            f"the values of round {seal.round} of {seal.job!r} do not combine to its sealed result; "
            "read it with the release that the cluster runs"
        )
    return replace(seal, result=result)


def kept_values(job: int, number: int, pages: list[bytes]) -> KeptValues:
    return contributions(round_key(job, number), b"".join(pages)).kept_values()
