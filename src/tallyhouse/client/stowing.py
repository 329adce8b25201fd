"""Puts a large input in the store just before the call that names it, and sends its stub instead.

So an input that waits in a map uses up no lease. One whose key has its round already is not uploaded, nor one
that is withdrawn at once. An upload's time does not count against the call's timeout.
"""

import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from time import monotonic
from typing import Any

import xxhash
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.client.connection import Deadline
from tallyhouse.errors import Expired, NotFound, TooLarge
from tallyhouse.model.question import HASH_BYTES, INPUT_SUMMARY, hashes_of_input
from tallyhouse.transfers.blobs import Blobs, body_of
from tallyhouse.transfers.spilling import spill_input
from tallyhouse.transfers.store import Body, Store, StoreDown
from tallyhouse.wire.calls import Refusal, Submit, SubmitMany, Taken, new_request, new_requests

REUSED_S = 300.0  # for which an upload serves again, as when a full queue has refused its submit
KEPT_UPLOADS = 1024
UPLOADS_AT_ONCE = 8
STUB_BYTES = 16 << 10  # that a stored input counts as in a batch
BATCH_PATIENCE_S = 2.0  # after which a batch hears of an outage, so that a map can say why it waits

Send = Callable[[Any], Awaitable[Any]]


def most_bytes(fanout: int, store_above: int | None = None) -> int:
    """Of an input that is sent as it is."""
    return min(limits.INPUT_BYTES, limits.FANNED_INPUT_BYTES // fanout, store_above or limits.INPUT_BYTES)


def sent_bytes(data: bytes, most: int) -> int:
    return len(data) if len(data) <= most else STUB_BYTES


def needs_store(call: Submit | SubmitMany, most: int) -> bool:
    submits = call.submits if isinstance(call, SubmitMany) else [call]
    return max([len(each.input) for each in submits], default=0) > most


class Stower:
    """`most` is from `most_bytes`."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs, self._has_store = blobs, False
        self._uploads: dict[tuple[bytes, int], tuple[float, bytes]] = {}  # by content: when, and the stub

    async def standing(self, data: bytes, most: int) -> bytes:
        call = Submit(job=0, input=data, request=b"", input_hash=hashes_of_input(data)[0])
        try:
            return (
                data if len(data) <= most else (await self._upload([call], self._blobs.store.patience_s))[0]
            )
        except TooLarge as error:
            raise _too_large(call, most, error) from None

    async def submit(self, call: Submit | SubmitMany, most: int, send: Send, deadline: Deadline) -> Any:
        if isinstance(call, SubmitMany):
            return await self._submit_many(call, most, send, deadline)
        if _may_have_round(call):
            with contextlib.suppress(NotFound):
                return await send(_lookup(call, new_request()))
        while True:
            try:
                [stowed], reused = await self._stowed([call], most, deadline.remaining, deadline)
            except TooLarge as error:
                raise _too_large(call, most, error) from None
            try:
                return await send(stowed)
            except Expired:
                self._uploads.pop(_identity(call), None)
                if not reused:
                    raise

    async def _submit_many(self, call: SubmitMany, most: int, send: Send, deadline: Deadline) -> Taken:
        """If the store does not take the large inputs, those alone are refused."""
        known = await _known_rounds(call, most, send)
        refusals: dict[bytes, Refusal] = {}
        left = [each for each in call.submits if each.request not in known]
        large = [each for each in left if len(each.input) > most]
        submits, reused = [each for each in left if len(each.input) <= most], set[bytes]()
        try:
            submits, reused = (
                await self._stowed(left, most, BATCH_PATIENCE_S, deadline) if large else (left, reused)
            )
        except StoreDown as error:
            deadline.cause = str(error)
            if deadline.remaining <= 0:
                raise deadline.error() from None
            refusals = {each.request: Refusal("Unavailable", str(error)) for each in large}
        except TooLarge as error:
            refusals = {each.request: Refusal.of(_too_large(each, most, error)) for each in large}
        taken: Taken = await send(replace(call, submits=submits))
        given, answers = iter(taken.answers), []
        for each in call.submits:
            answer = known.get(each.request) or refusals.get(each.request) or next(given)
            if isinstance(answer, Refusal) and answer.error == Expired.__name__ and each.request in reused:
                self._uploads.pop(_identity(each), None)
                answer = Refusal("Unavailable", "an input has to be uploaded again")
            answers.append(answer)
        return replace(taken, answers=answers)

    async def _stowed(
        self, submits: list[Submit], most: int, patience_s: float, deadline: Deadline
    ) -> tuple[list[Submit], set[bytes]]:
        """And the requests of those that use an earlier upload."""
        stubs, reused, new = {}, set(), {}
        for each in (each for each in submits if len(each.input) > most):
            if each.only_finds or each.withdraws:
                stubs[each.request] = values.encode(None)
            elif (kept := self._uploads.get(identity := _identity(each))) and monotonic() - kept[
                0
            ] < REUSED_S:
                stubs[each.request] = kept[1]
                reused.add(each.request)
            else:
                new[each.request] = each, identity
        will_upload = any(each.only_finds and not each.withdraws for each in submits)
        if will_upload and not (new or self._has_store):  # or a map that lacks workers would wait in vain
            await self._blobs.on_a_thread(lambda blobs: _patient(blobs, patience_s).check())
            self._has_store = True
        began = monotonic()
        uploaded = await self._upload([each for each, _ in new.values()], patience_s) if new else []
        deadline.excuse(monotonic() - began)
        for (each, identity), stub in zip(new.values(), uploaded, strict=True):
            stubs[each.request], self._uploads[identity] = stub, (monotonic(), stub)
            if len(self._uploads) > KEPT_UPLOADS:
                del self._uploads[next(iter(self._uploads))]
        return [replace(each, input=stubs.get(each.request, each.input)) for each in submits], reused

    async def _upload(self, submits: list[Submit], patience_s: float) -> list[bytes]:
        """Their stubs. Together they take two of the shard's entries, as one would."""

        def body(submit: Submit) -> Body:
            return body_of(lambda: [submit.input])

        def stub(submit: Submit, reference: bytes) -> bytes:
            return spill_input(submit.input, reference, INPUT_SUMMARY + submit.input_hash[:HASH_BYTES])

        def upload(blobs: Blobs) -> list[bytes]:
            store = _patient(blobs, patience_s)
            with ThreadPoolExecutor(UPLOADS_AT_ONCE, "tallyhouse-upload") as pool:
                return list(map(stub, submits, store.upload(list(pool.map(body, submits)), pool.map)))

        return await self._blobs.on_a_thread(upload)


def _may_have_round(submit: Submit) -> bool:
    """With `replace`, to find it is not enough, since it may have to become the key's current one."""
    return submit.key is not None and not submit.replace


def _lookup(submit: Submit, request: bytes) -> Submit:
    return replace(submit, input=values.encode(None), request=request, only_finds=True, resent=False)


async def _known_rounds(call: SubmitMany, most: int, send: Send) -> dict[bytes, int]:
    """Of its large inputs, by request."""
    wanted = [each for each in call.submits if len(each.input) > most and _may_have_round(each)]
    if not wanted:
        return {}
    lookups = list(map(_lookup, wanted, new_requests(len(wanted))))
    found: Taken = await send(replace(call, submits=lookups, awaited=[]))
    return {each.request: n for each, n in zip(wanted, found.answers, strict=True) if isinstance(n, int)}


def _patient(blobs: Blobs, patience_s: float) -> Store:
    """`blobs` is the copy that one call has."""
    blobs.store.patience_s = patience_s
    return blobs.store


def _too_large(submit: Submit, most: int, why: TooLarge) -> TooLarge:
    what = f"the encoded input is {len(submit.input):,} bytes; the limit is {most:,}"
    return TooLarge(f"{what} for this job outside the store, and {why}")


def _identity(submit: Submit) -> tuple[bytes, int]:
    """The input's hash does not tell its NaNs or its blobs' names apart."""
    return submit.input_hash, xxhash.xxh3_64_intdigest(submit.input)
