"""The part of `verify` that fetches what an exported round has in the store."""

from collections import deque
from functools import partial
from typing import Any

from tallyhouse import values
from tallyhouse.aggregates.tensors import summary_of
from tallyhouse.blobs import Blob, Stub
from tallyhouse.client.sync import Client
from tallyhouse.errors import Damaged, Expired, Invalid, NotFound
from tallyhouse.model.question import INPUT_SUMMARY, hashes_of_input
from tallyhouse.transfers.blobs import with_blobs_as
from tallyhouse.transfers.store import Store
from tallyhouse.wire.objects import references_in


class StoredValues:
    def __init__(self, client: Client | None) -> None:
        """With no client, it only counts them."""
        self._client = client
        self._stores: dict[str, Store] = {}  # by job
        self._passed: dict[bytes, bool] = {}  # by reference

    @property
    def named(self) -> int:
        return len(self._passed)

    @property
    def passed(self) -> int:
        return sum(self._passed.values())

    def check(self, line: dict[str, Any]) -> None:
        """Of a line that has been verified. Raises Invalid."""
        stubs = _stubs_in(line)
        for stub in stubs:
            self._passed.setdefault(stub.reference, False)
        if not self._client or not stubs:
            return
        try:
            if line["job"] not in self._stores:
                self._stores[line["job"]] = self._client.job(line["job"])._job._blobs.store
            for stub in stubs:
                if not self._passed[stub.reference]:
                    _check(self._stores[line["job"]], stub)
                    self._passed[stub.reference] = True
        except (Damaged, Expired, NotFound) as error:
            is_foreign = line["cluster"] != self._client.cluster  # which alone is no fault, after a restore
            hint = ". Another cluster sealed it, so check the profile" if is_foreign else ""
            raise Invalid(f"{error}{hint}") from None


def _stubs_in(line: dict[str, Any]) -> list[Stub]:
    found: list[Blob] = []
    kept = [each.get("value") for each in line.get("contributors") or ()]
    with_blobs_as(
        found.append, values.from_json([line.get("input"), line["value"], line.get("unchecked_value"), kept])
    )
    return [each for blob in found for each in (blob.stub, *map(Stub, references_in(blob.stub.parts)))]


def _check(store: Store, stub: Stub) -> None:
    """The seal was judged by the summary, so that too must be true of the object."""
    if not stub.summary:
        store.download(stub.reference, partial(deque, maxlen=0))
        return
    data = store.download(stub.reference, b"".join, in_one=True)
    try:
        is_input = stub.summary.startswith(INPUT_SUMMARY)
        summary = INPUT_SUMMARY + hashes_of_input(data)[0] if is_input else summary_of(values.decode(data))
    except (ValueError, AttributeError, KeyError, TypeError):
        summary = b""
    if summary != stub.summary:
        raise Invalid(f"the stored value {stub.sha256.hex()[:12]} is not as its sender described it")
