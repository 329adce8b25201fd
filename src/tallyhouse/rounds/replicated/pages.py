"""The values of a large round, kept in history as pages.

A seal is one entry of the log and one record of history, and at 64 MiB either would stop a shard. So a result
past `limits.RESULT_BYTES` is *stored apart*: the seal holds only its hash. Every replica already has the
values, as the round's accepted runs, and cuts those into pages. A reader fetches the pages, combines the
values itself and checks the hash. With `keep_values`, many values are read from the same pages.

- Pages are stored as they fill, so the disk's work is spread over the round, at the pace of the log.
- Pages count from 1, and each but the last is `PAGE_BYTES` long.
- Page 0 says how many there are. It is stored with the seal, and until then a round's pages mean nothing.
"""

import hashlib
import math
from collections.abc import Iterator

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
from tallyhouse.wire.mesh import job_of, round_key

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
        count, sealed_by = math.ceil(len(results.accepted_runs) / PAGE_BYTES), max(last_in_time, clock)
        yield from _pages(round_, results, range(first, count), sealed_by)
        yield _page(round_, 0, count.to_bytes(2), sealed_by)
    elif round_.pages:
        yield drop_order(round_, clock)


def drop_order(round_: Round, at: float) -> Stored:
    return DROP + records.pages_prefix(job_of(round_.key), round_.number), b"", at


def _pages(round_: Round, results: RoundResults, indexes: range, sealed_by: float) -> Iterator[Stored]:
    for index in indexes:
        body = bytes(results.accepted_runs[index * PAGE_BYTES : (index + 1) * PAGE_BYTES])
        yield _page(round_, index + 1, body, sealed_by)


def _page(round_: Round, page: int, body: bytes, sealed_by: float) -> Stored:
    return records.page_key(job_of(round_.key), round_.number, page), body, sealed_by + _kept_s(round_)


def _kept_s(round_: Round) -> float:
    """As long as the seal if its result may need them, and otherwise as long as the contributors."""
    spec = round_.spec
    return min(spec.keep or math.inf, math.inf if spec.aggregate.grows else spec.contributors_kept_s)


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
