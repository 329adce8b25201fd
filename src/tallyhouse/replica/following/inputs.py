"""Makes a follower's inputs from what history has of its source's rounds."""

import asyncio
from collections.abc import Sequence

from msgspec.msgpack import Decoder

from tallyhouse import limits
from tallyhouse.model.question import hashes_of_input, is_seal_of
from tallyhouse.model.seal import SealRecord, SourceRound, Withheld
from tallyhouse.model.source import describe, hash_with_source, own_input, wrap
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.recent import RecentSeals
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.parts.following import Handover
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.storage.history_file import PAGE_ROWS

READ_BYTES = limits.MIB  # of seals, and of inputs, that are read at a time

_handover_decoder = Decoder(Handover)
_NO_INPUT = Handover(None, b"", None)


class Sources:
    def __init__(self, archive: Archive, recent: RecentSeals) -> None:
        self._archive, self._recent = archive, recent

    async def _seals(self, source: Job, numbers: Sequence[int]) -> list[bytes | None]:
        """Those of the first of these rounds, or more. None has expired."""
        if bodies := self._recent.read(source.id, numbers, READ_BYTES, self._archive.clock()):
            return list(bodies)
        return await self._archive.get_first(
            records.seal_keys(source.id, numbers[:PAGE_ROWS]), READ_BYTES, True
        )

    async def oldest_kept(self, source: Job, numbers: range) -> int:
        """Or else the round after these."""
        start, end = records.seal_keys(source.id, [numbers.start, numbers.stop])
        kept = await self._archive.scan(start, end, 1, READ_BYTES)
        return records.seal_decoder.decode(kept[0][1]).round if kept else numbers.stop

    async def inputs(self, job: Job, source: Job, numbers: range) -> list[Queued]:
        """The follower's, for the first of these rounds or more."""
        bodies = await self._seals(source, numbers)
        seals = [None if body is None else records.seal_decoder.decode(body) for body in bodies]
        passed = [seal for seal in seals if seal and not _why_no_answer(seal)]
        handovers = await self._handovers(source, passed)
        if len(handovers) < len(passed):
            del seals[passed[len(handovers)].round - numbers.start :]
        inputs, size, definition = list[Queued](), 0, describe(source.spec)
        for number, seal, body in zip(numbers, seals, bodies, strict=False):
            if seal is None or body is None:
                inputs.append(_expired(number))
                continue
            inputs.append(follower_input(job, seal, body, handovers.get(number, _NO_INPUT), definition))
            if (size := size + len(body) + len(definition)) > READ_BYTES:
                break
        return inputs

    async def _handovers(self, source: Job, seals: list[SealRecord]) -> dict[int, Handover]:
        """Of the first of these rounds, or more."""
        keys = [records.handover_key(source.id, seal.round) for seal in seals]
        found, size = {}, 0
        for seal, body in zip(seals, await self._first(keys), strict=False):
            handover = _handover_decoder.decode(body) if body else _NO_INPUT
            if handover.input is None:
                handover = await self._recovered(source, seal, handover)
                size += len(handover.input or b"")
            found[seal.round] = handover
            if size > READ_BYTES:
                break
        return found

    async def _first(self, keys: list[bytes]) -> list[bytes | None]:
        return await self._archive.get_first(keys, READ_BYTES, must_exist=True) if keys else []

    async def _recovered(self, source: Job, seal: SealRecord, handover: Handover) -> Handover:
        """For a round that opened before its job had a follower."""
        if handover.input_hash:
            [data] = await self._first([records.input_key(source.id, seal.round)])
            return Handover(data and own_input(source.spec, data), handover.input_hash, handover.meta)
        if source.input is not None and is_seal_of(seal, None, source.input_hash):
            return Handover(source.input, source.input_hash, None)
        if source.has_kept_inputs:
            [data] = await self._first([records.kept_input_key(source.id, seal.round)])
            if data:
                return Handover(data, await self._hash_of(source, seal, data), None)
        return handover

    async def _hash_of(self, source: Job, seal: SealRecord, data: bytes) -> bytes:
        """Its key's record is asked first, since a stored input's hash is of content that no node reads."""
        labels = [] if seal.key is None else [records.label_key(source.id, records.key_label(seal.key))]
        for last in map(records.label_decoder.decode, filter(None, await self._archive.get(labels))):
            if known := dict([(last.round, last.input_hash), *last.earlier]).get(seal.round):
                return known
        return (await asyncio.to_thread(hashes_of_input, data))[0]


def follower_input(job: Job, seal: SealRecord, body: bytes, handover: Handover, definition: bytes) -> Queued:
    """`body` is the seal, encoded. One that cannot be passed on gets a round that needs no worker."""
    data = b"" if handover.input is None else wrap(handover.input, body, definition)
    is_too_large = len(data) > min(limits.TASK_BYTES, limits.FANNED_INPUT_BYTES // job.spec.fanout)
    withheld = _why_no_answer(seal) or ("too_large" if is_too_large else None if data else "no_input")
    label = b"" if seal.key is None or seal.cancelled else records.key_label(seal.key)
    return Queued(
        b"" if withheld else data,
        seal.key,
        label,
        input_hash=hash_with_source(handover.input_hash, seal.round),
        is_withdrawn=bool(withheld),
        meta=None if withheld else handover.meta,
        source=SourceRound(seal.round, seal.status, seal.digest, withheld),
    )


def _why_no_answer(seal: SealRecord) -> Withheld | None:
    if seal.cancelled:
        return "withdrawn"
    if seal.closed_by == "cancelled":
        return "cancelled"
    if seal.status == "short":
        return "short"
    return "too_large" if seal.is_stored_apart else None


def _expired(number: int) -> Queued:
    return Queued(b"", None, b"", is_withdrawn=True, source=SourceRound(number, "short", b"", "expired"))
