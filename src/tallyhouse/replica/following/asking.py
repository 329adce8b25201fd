"""Answers for a follower's keys. A key means what it means in the source, so no stale round is given.

A follower takes no input of its own. A submit finds the round for the source's present seal of its key, and
may ask that again.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse.cluster.lines import Outcome
from tallyhouse.errors import Conflict, Invalid, JobClosed, Overloaded, TallyhouseError
from tallyhouse.model.notes import Meta
from tallyhouse.model.source import INPUT_HASH_BYTES, describe, source_round_of, why_withheld
from tallyhouse.replica.following.inputs import follower_input
from tallyhouse.replica.history import keys, questions
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.jobs import input_hash_of
from tallyhouse.rounds.replicated.parts.following import Handover
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import BATCH_BYTES, Insisting, Submit

# Whose grades a call takes. It waits while a fault may change which of these keys' rounds that makes theirs.
JudgesOf = Callable[[Job, Insisting, list[list[Asked]]], Awaitable[questions.Judges]]


class Found(NamedTuple):
    """What a key stands for in one job."""

    rounds: list[Asked]  # of a follower, only those for the seal in `source`
    source: Asked | None = None  # the source's answer, unless that has expired
    is_unfed: bool = False  # its round is still to come
    is_in_doubt: bool = False  # the key may not stand for its latest round, so no later stage may assume that

    @property
    def is_known(self) -> bool:
        return bool(self.rounds or self.source or self.is_unfed)


class Asking:
    def __init__(self, shard: Shard, archive: Archive, judges: JudgesOf) -> None:
        self._shard, self._archive, self._judges = shard, archive, judges

    async def find(self, job: Job, some_keys: list[str]) -> dict[str, Found]:
        machine, following = self._shard.machine, job.following  # the cursor is read before the rounds
        own = await keys.rounds_by_key(machine, self._archive, job, some_keys)
        if following is None:
            return {key: Found(own.get(key, [])) for key in some_keys}
        source = machine.jobs.find(following.source)
        theirs, found = await self.find(source, some_keys), {}
        in_doubt = [
            each.rounds for each in theirs.values() if not questions.has_one_answer(source, each.rounds)
        ]
        judges = await self._judges(source, Insisting(job=source.id), in_doubt)
        orders = await self._orders(source, [key for key in some_keys if not theirs[key].rounds])
        for key in some_keys:
            rounds, above = own.get(key, []), theirs[key]
            answer = questions.answer_of(judges, above.rounds) if above.rounds else None
            if answer:
                number, latest = answer.round, max(each.round for each in above.rounds)
            else:
                latest = max((source_round_of(each.input_hash) for each in rounds), default=0)
                number = _last_known(latest, orders.get(key), above.is_in_doubt)
            if above.is_unfed or number > following.cursor:
                found[key] = Found([], answer, is_unfed=not following.is_done, is_in_doubt=True)
            else:
                rounds = [each for each in rounds if source_round_of(each.input_hash) == number]
                is_in_doubt = above.is_in_doubt or number != latest or source.was_missed(number)
                found[key] = Found(rounds, answer, is_in_doubt=is_in_doubt)
        return found

    async def _orders(self, source: Job, some_keys: list[str]) -> dict[str, list[int]]:
        """Of those that went back to an earlier input. A chain's head keeps these when it forgets a key."""
        if source.following or not some_keys:
            return {}
        wanted = [records.order_key(source.id, label) for label in records.key_labels(some_keys)]
        bodies = zip(some_keys, await self._archive.get(wanted), strict=True)
        return {key: records.order_decoder.decode(body) for key, body in bodies if body}

    async def translate(self, job: Job, calls: list[Submit]) -> list[Submit | Outcome]:
        """Each call's outcome, or the submit that would give it a round with its source's seal."""
        found = await self.find(job, [call.key for call in calls if call.key is not None])
        steps: list[Submit | Outcome] = []
        size = 0
        for call in calls:
            step: Submit | Outcome
            try:
                known = await self._known(job, call, found)
                step = known or await self._with_source(job, call, found, size)
            except TallyhouseError as error:
                step = error
            size += len(step.input) if isinstance(step, Submit) else 0
            steps.append(step)
        return steps

    async def _known(self, job: Job, call: Submit, found: dict[str, Found]) -> int | None:
        """The round that answers it, if it surely needs no other."""
        if call.key is None or not found[call.key].is_known:
            raise Invalid(f"job {job.name!r} follows {job.spec.source!r}; submit new inputs to that job")
        rounds, source, is_unfed, _ = found[call.key]
        hashes = {each[:INPUT_HASH_BYTES] for each in (input_hash_of(call), call.raw_hash)}
        known = (source or rounds[0]).input_hash[:INPUT_HASH_BYTES] if source or rounds else b""
        if any(known) and known not in hashes:
            raise Conflict(f"key {call.key!r} has another input in job {job.spec.source!r}; replace it there")
        if is_unfed:
            raise Overloaded(f"job {job.name!r} waits for job {job.spec.source!r} to answer key {call.key!r}")
        judges = await self._judges(job, call, [rounds] if rounds else [])
        if not rounds or not judges.were_asked(best := questions.answer_of(judges, rounds)):
            return None
        may_ask = best.round == call.instead_of or (best.is_thin and call.retry == "thin")
        may_ask |= best.was_cut and bool(call.retry)
        return best.round if best.status in ("complete", "partial") and not may_ask else None

    async def _with_source(self, job: Job, call: Submit, found: dict[str, Found], size: int) -> Submit | int:
        """`size` is that of the batch's submits so far."""
        assert call.key is not None and job.following
        rounds, answer, *_ = found[call.key]
        source = self._shard.machine.jobs.find(job.following.source)
        if answer and answer.round > job.following.cursor:
            raise JobClosed(f"job {job.name!r} is closed")
        if size > BATCH_BYTES:
            raise Overloaded(f"job {job.name!r} takes the rest of these inputs in a later call")
        number = answer.round if answer else source_round_of(rounds[0].input_hash)
        [body] = await self._archive.get([records.seal_key(source.id, number)], must_exist=True)
        best = questions.answer_of(await self._judges(job, call, [rounds]), rounds) if rounds else None
        if body is None:
            if best and (best.status == "unsealed" or not (call.retry or call.instead_of)):
                return best.round
            raise Conflict(
                f"key {call.key!r} cannot be asked again, as its seal in {source.name!r} has expired"
            )
        input_hash = answer.input_hash if answer and any(answer.input_hash[:INPUT_HASH_BYTES]) else None
        meta = call.meta or await self._meta(source, number)
        handover = Handover(call.input, input_hash or input_hash_of(call), meta)
        asked = follower_input(job, records.seal_decoder.decode(body), body, handover, describe(source.spec))
        if asked.source and asked.source.withheld:
            if best:
                return best.round
            why = why_withheld(number, asked.source.withheld)
            raise Conflict(f"job {job.name!r} cannot ask key {call.key!r}: {why}")
        return replace(
            call,
            input=asked.input,
            input_hash=asked.input_hash,
            raw_hash=b"",
            meta=meta,
            replace=True,  # the key's other rounds are for other seals
            source=asked.source,
        )

    async def _meta(self, source: Job, number: int) -> Meta | None:
        [body] = await self._archive.get([records.meta_key(source.id, number)])
        return decode(body, type=Meta) if body else None


def _last_known(latest: int, order: list[int] | None, is_in_doubt: bool) -> int:
    """The source's round for a key that it has forgotten, or 0 if that cannot be told.

    `latest` is the last that the follower has a round for.
    """
    if is_in_doubt:
        return 0
    return order[0] if order and latest <= max(order) else latest
