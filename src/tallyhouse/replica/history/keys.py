"""Finds what a key has been asked. `questions` then decides whether a submit needs a new round.

A key has a round for each question that it was asked, and one more for each retry. Its record in history
describes the latest and lists the earlier ones, whose seals say the rest. Going back to an earlier input
starts no round, so a second record then puts them in their new order. The state machine knows only the rounds
that are in memory, which is why the leader looks before it logs.
"""

from msgspec.structs import astuple, replace

from tallyhouse import values
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, share_of
from tallyhouse.model.question import are_alike, is_of_unknown_version, question_in_format_1, short_hash
from tallyhouse.model.seal import SealRecord
from tallyhouse.replica.history import unspooling
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.jobs import input_hash_of
from tallyhouse.rounds.replicated.keeping import raises
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.spooling.blocks import with_terms
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.mesh import round_key


class _Weighed(Asked, array_like=True):
    """With what only its seal can tell. It is never stored."""

    fresh_count: int = 0
    is_cut: bool = False

    @property
    def was_cut(self) -> bool:
        return self.is_cut

    @property
    def fresh(self) -> int:
        return self.fresh_count


async def latest(machine: Machine, archive: Archive, job: Job, labels: list[bytes]) -> dict[bytes, Asked]:
    """The latest round of each label that has one. It misses none that had settled when it was called."""
    places = job.spool.places_of(labels).tolist() if job.spool else []
    spooled = await unspooling.read(archive, job, [job.spool.first + place for place in places])
    numbers = {label: job.labels[label][0] for label in labels if label in job.labels}
    unsealed = {
        label: _unsealed(machine, job, n, {}) for label, n in numbers.items() if not job.has_settled(n)
    }
    found = {label: asked for label, asked in unsealed.items() if asked}
    for number, queued in spooled.items():
        if number in job.spool and (asked := _unsealed(machine, job, number, spooled)):
            found[queued.label] = asked
        elif number in job.spool:  # history will remember it, once it has left the spool
            found[records.request_label(queued.request)] = Asked(number, queued.input_hash)
    wanted = [label for label in labels if label not in found and job.may_have_sealed(label)]
    prefix = records.label_key(job.id, b"")
    bodies = await archive.get([prefix + label for label in wanted]) if wanted else []
    stored = {label: body for label, body in zip(wanted, bodies, strict=True) if body is not None}
    return found | {label: records.label_decoder.decode(body) for label, body in stored.items()}


async def all_rounds(
    machine: Machine, archive: Archive, job: Job, key: str, last: Asked, call: Submit | None = None
) -> list[Asked]:
    """A key's rounds, the one that it was last given first. A call helps to read a seal of format 1.

    Those that were withdrawn or have expired are left out. But `last` stays to show the key's current input,
    and so does one that the key went back to, under the judges of the round that it displaced.
    """
    is_expired = has_expired(job, last, archive.clock())
    is_described = last.needs is not None and (last.version != ANY_VERSION or job.spec.version == ANY_VERSION)
    if call and call.retry == "thin" and _has_waves(job) and last.status in ("complete", "partial"):
        is_described &= last.is_thin  # or else only its seal can tell
    may_be_cut = last.status == "partial" and bool(call and call.retry)
    if may_be_cut or (last.is_thin and last.has_grade and last.earlier):  # its seal must be weighed
        is_described = False
    if is_described and not is_expired and not last.earlier:
        return [last]
    if is_expired or is_described:
        rounds, listed = [replace(last, status="expired") if is_expired else last], last.earlier
    else:
        rounds, listed = [], [(last.round, last.input_hash), *last.earlier]
    spooled = await unspooling.read(archive, job, [number for number, _ in listed])
    unsealed = [n for n, _ in listed if not job.has_settled(n) and n <= job.submitted]
    rounds += filter(None, (_unsealed(machine, job, number, spooled) for number in unsealed))
    sealed = [(number, input_hash) for number, input_hash in listed if job.has_settled(number)]
    wanted = [records.seal_key(job.id, number) for number, _ in sealed]
    wanted += [records.order_key(job.id, records.key_label(key))] if last.earlier else []
    bodies = await archive.get(wanted)
    expired = {}
    for (number, input_hash), body in zip(sealed, bodies, strict=False):
        if body is None:
            expired[number] = input_hash
        elif not (seal := records.seal_decoder.decode(body)).cancelled:
            rounds += _sealed(job, seal, input_hash, call)
    order = records.order_decoder.decode(bodies[-1]) if last.earlier and bodies[-1] else []
    by_number = {asked.round: asked for asked in rounds}
    displaced = next((by_number[number] for number in order if number in by_number), None)
    if displaced and displaced.round != order[0] and (current := expired.get(order[0])):
        rounds.append(Asked(order[0], current, b"", displaced.version, "expired", displaced.needs))
    return sorted(rounds, key=lambda asked: _place(asked.round, order))


def has_expired(job: Job, last: Asked, now: float) -> bool:
    if last.round <= job.trimmed or last.expires > now:
        return last.round <= job.trimmed
    return raises.extended(job, last.round, max(last.expires, job.needs_until(last.round))) <= now


async def rounds_by_key(
    machine: Machine, archive: Archive, job: Job, keys: list[str]
) -> dict[str, list[Asked]]:
    """Of those that have any."""
    labels = {key: records.key_label(key) for key in keys}
    found = await latest(machine, archive, job, list(labels.values()))
    lasts = {key: found[label] for key, label in labels.items() if label in found}
    return {key: await all_rounds(machine, archive, job, key, last) for key, last in lasts.items()}


def _has_waves(job: Job) -> bool:
    """A seal from before format 10 then has only the fan-out of the waves that were offered."""
    return bool(job.spec.wave or job.first_spec.wave)


def _place(number: int, order: list[int]) -> tuple[int, int]:
    if number in order:
        return 1, order.index(number)
    return 0 if number > max(order, default=0) else 2, -number


def _unsealed(machine: Machine, job: Job, number: int, spooled: dict[int, Queued]) -> Asked | None:
    """None if it was withdrawn. A queued input will run under the job's version and needs at its opening."""
    if number <= job.opened:
        round_ = machine.open[round_key(job.id, number)]
        queued, version, spec = round_.asked, round_.version, round_.spec
        if is_of_unknown_version(version, round_.question, queued.input_hash, queued.key):
            version = UNDECIDED
    else:
        queued = job.queued(number)
        if number in job.spool:
            queued = with_terms(spooled.get(number, unspooling.LOST), job.spool.terms_of(number))
        version, spec = job.spec.version or queued.bound_version, job.spec
    if queued.is_withdrawn and not queued.label:
        return None
    input_hash = queued.input_hash or short_hash(queued.input)  # one of format 1 has none
    return Asked(
        number, input_hash, queued.request, version, "unsealed", spec.need.tags, earlier=queued.earlier
    )


def _sealed(job: Job, seal: SealRecord, input_hash: bytes, call: Submit | None) -> list[Asked]:
    """It is empty if the seal's version cannot be told."""
    asked = _Weighed(*astuple(records.asked_by(seal, input_hash, job.spec)))
    asked.is_cut = records.was_cut(seal, job.spec, is_followed := job.followed is not None)
    asked.fresh_count = 0 if asked.is_cut and is_followed else seal.fresh  # any other is of more use
    if _has_waves(job) and not seal.most_seats and seal.closed_by != "decided" and seal.fresh < seal.fanout:
        asked.is_thin |= seal.fresh < share_of(job.spec.quorum, job.spec.fanout)
    if asked.needs is None:
        asked.needs = job.spec.need.tags if job.needs_in_format_2 is None else job.needs_in_format_2
    if is_of_unknown_version(seal.version, seal.question, input_hash, seal.key):
        asked.version = UNDECIDED
    if not seal.is_of_format_1:
        return [asked]
    return [replace(asked, version=setting or UNDECIDED) for setting in _setting_of(job, seal, asked, call)]


def _setting_of(job: Job, seal: SealRecord, asked: Asked, call: Submit | None) -> set[str | None]:
    """A seal of format 1 has the job's `version` only in a hash, together with the input."""
    if call is None or not are_alike(input_hash_of(call), asked.input_hash):
        return {job.first_spec.version}
    data = values.canonical(call.input)
    settings = {job.first_spec.version, job.spec.version}
    return {each for each in settings if question_in_format_1(data, seal.key, each) == seal.question}
