"""Operations on rounds: submitting them, and reading their seals one by one, in pages or as a stream."""

import base64
import contextlib
import re
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from msgspec import Raw
from msgspec.json import encode
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.errors import Conflict, Expired, Invalid, JobClosed, NotFound, TooLarge, Unavailable
from tallyhouse.model.explaining.explain import explain
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.explaining.seats import no_input, seats_of
from tallyhouse.model.explaining.timeline import Times, timeline
from tallyhouse.model.export import contributions, export, json_value, summary
from tallyhouse.model.job import UNDECIDED, JobInfo, version_named
from tallyhouse.model.question import has_judges, is_seal_of, lost_round, other_judges
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.model.witness import Witness, from_text, latest
from tallyhouse.web import large
from tallyhouse.web.batches import as_submit
from tallyhouse.web.exchange import KEEP_ALIVE, KEEP_ALIVE_S, Exchange
from tallyhouse.web.jobs import find, on_job
from tallyhouse.web.renderings import Events
from tallyhouse.web.replies import EVENTS
from tallyhouse.web.shapes import PAGE
from tallyhouse.wire import bitmaps
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import (
    DescribeRound,
    FindKey,
    FindShort,
    ReadDetail,
    ReadInputs,
    ReadPage,
    ReadSeals,
    ReadTimes,
    Seals,
    Submit,
    new_request,
)
from tallyhouse.wire.cursor import Cursor
from tallyhouse.wire.following import once_fed, still_to_come
from tallyhouse.wire.pages import read_all
from tallyhouse.wire.transport.link import decoder

CURSOR_CHARS = limits.MIB
DETAIL_BYTES = 8 * limits.MIB  # as stored; JSON takes several times as much

T = TypeVar("T")


@on_job
async def submit(x: Exchange, job: JobInfo) -> bytes:
    """Start a round, or find the one that has this key and question. With `wait`, also wait for its seal."""
    call = as_submit(job, x.body, new_request())
    number = await x.caller(job).submit(call, x.shard_of(job))
    await x.tag_anew(job)

    def render(page: Seals) -> bytes:
        seal = Raw(_json_if_judged(page.seals[0], job, call)) if page.seals else None
        return encode({"round": number, "seal": seal})

    if x.query.wait:
        with contextlib.suppress(Unavailable, NotFound):  # the round was taken, and the caller must hear so
            return await _page(x, job, _one(job, number, x.query.wait, x.query.ordered), render)
    return render(Seals([], False))


@on_job
async def list_seals(x: Exchange, job: JobInfo) -> bytes:
    """The seals after a round, in order. A page may be cut short; only an empty one means no more yet."""

    def render(page: Seals) -> bytes:
        return encode({"seals": [Raw(_json(seal, job)) for seal in page.seals], "ended": page.ended})

    call = ReadSeals(job=job.id, after=x.query.after, limit=x.query.limit, until=x.query.until)
    call.wait = x.query.wait if call.until is None or call.after < call.until else 0.0
    return await _page(x, job, call, render)


@on_job
async def list_answers(x: Exchange, job: JobInfo) -> bytes:
    """Rounds as they settle, each once, in any order. An answer is the same as the round's later seal."""
    place = Cursor(x.query.after) if x.body.cursor is None else _cursor_from(x.body.cursor, job)

    def render(page: Seals) -> bytes:
        place.take(seal.round for seal in page.seals)
        cursor = f"{job.id}-{place.after}-{base64.b64encode(bitmaps.pack(place.skip)).decode()}"
        cursor += _suffix(latest(page.seals, place.witness))
        seals = [Raw(_json(seal, job)) for seal in page.seals]
        return encode({"seals": seals, "ended": page.ended, "cursor": cursor})

    return await _page(x, job, place.call(job.id, x.query.limit, x.query.wait), render)


def _cursor_from(text: str, job: JobInfo) -> Cursor:
    start, witness = _without_witness(text[:CURSOR_CHARS])
    match = re.fullmatch("([0-9]{1,10})-([0-9]{1,10})-([0-9A-Za-z+/]*={0,2})", start)
    if not match or len(text) > CURSOR_CHARS or len(match[3]) % 4 or int(match[2]) >= 2**32:
        raise Invalid("the cursor must be that of an earlier reply")
    if int(match[1]) != job.id:
        raise NotFound(f"the cursor is of job {match[1]}, and {job.name!r} is now job {job.id}")
    return Cursor(int(match[2]), bitmaps.unpack(base64.b64decode(match[3])), witness=witness)


def _suffix(witness: Witness | None) -> str:
    """Of a cursor or an event's id."""
    return f"-{witness}" if witness else ""


def _without_witness(text: str) -> tuple[str, Witness | None]:
    start, _, end = text.rpartition("-")
    return (start, witness) if (witness := from_text(end)) else (text, None)


@on_job
async def get_seal(x: Exchange, job: JobInfo) -> bytes:
    """One round's seal. It is not found until the round has sealed."""
    return await _seal(
        x, job, _one(job, x.path.round, x.query.wait, x.query.ordered), lambda seal: _json(seal, job)
    )


async def get_seal_of_key(x: Exchange) -> bytes:
    """The seal of a key's current input under the job's version and needs. It is not found until it seals."""
    job = await find(x)
    call = FindKey(job=job.id, key=x.path.key, version=version_named(x.query.version))

    async def look() -> int:
        number: int = decoder(int).decode(await x.ask(Forward(shard=job.shard, call=call)))
        return number

    number, wait = await once_fed(look, x.query.wait)
    if not number:
        raise NotFound(still_to_come(job.name, call.key))

    def render(seal: SealRecord) -> bytes:
        json = _json_if_judged(seal, job, call)
        if not has_judges(seal, job.spec.version or UNDECIDED, job.spec.needs):
            raise NotFound(f"key {call.key!r} has no round under the job's present version and needs")
        return json

    return await _seal(x, job, _one(job, number, wait, x.query.ordered), render)


async def explain_seal(x: Exchange) -> bytes:
    """What became of every seat of a round, and when its results arrived."""
    return await _explanation(x, await find(x), x.path.round)


async def explain_latest_short(x: Exchange) -> bytes:
    """The explanation of the job's latest short round. It is not found if there has been none."""
    job = await find(x)
    number = decoder(int).decode(await x.ask(Forward(shard=job.shard, call=FindShort(job=job.id))))
    return await _explanation(x, job, number)


@on_job
async def get_progress(x: Exchange, job: JobInfo) -> bytes:
    """How far an open or queued round has got, and which round holds it up. Any other is not found."""
    call = DescribeRound(job=job.id, round=x.path.round)
    return encode(decoder(Progress).decode(await x.ask(Forward(shard=job.shard, call=call))))


@on_job
async def get_timeline(x: Exchange, job: JobInfo) -> bytes:
    """Where a sealed round's time went: the queue, workers or the cluster."""
    seal, call = await _record(x, job), ReadTimes(job=job.id, round=x.path.round)
    raw = await x.ask(Forward(shard=job.shard, call=call))
    return await x.convert(len(raw), lambda: encode(timeline(seal, decoder(Times).decode(raw))))


@on_job
async def list_contributors(x: Exchange, job: JobInfo) -> bytes:
    """Everyone whose result is in a round's value, by origin and then seat."""
    return await _detail(x, job, x.query.values, lambda detail: encode(contributions(detail)))


@on_job
async def list_seats(x: Exchange, job: JobInfo) -> bytes:
    """What became of each seat. Without `keep_values`, all but the fresh seats' workers may be null."""
    seal = await _record(x, job)

    def render(detail: Detail) -> bytes:
        return encode([seat | {"value": values.to_json(seat["value"])} for seat in seats_of(seal, detail)])

    return await _detail(x, job, True, render)


@on_job
async def get_input(x: Exchange, job: JobInfo) -> bytes:
    """What a sealed round asked. It is not found unless the job had `keep_inputs`."""
    seal = await _record(x, job)
    if (asked := await _input(x, job)) is None:
        raise NotFound(no_input(seal))
    return await x.convert(len(asked), lambda: encode({"input": values.to_json(values.decode(asked))}))


@on_job
async def export_seal(x: Exchange, job: JobInfo) -> bytes:
    """A round with all that `tallyhouse verify` needs. Contributors that have expired are left out."""
    seal, asked = await _record(x, job), await _input(x, job)
    if seal.is_stored_apart:
        return await _export_large(x, job, seal, asked)

    def render(detail: Detail | None = None) -> bytes:
        return encode(export(seal, job.spec.aggregate, detail, json_value(seal, job.spec.aggregate), asked))

    if x.query.contributors:
        with contextlib.suppress(Expired):
            return await _detail(x, job, True, render)
    return await x.convert(len(seal.result or b"") + len(asked or b""), render)


async def stream_seals(x: Exchange) -> None:
    """Server-sent events: a `seal` for each round, in order, and then `end` once the job is closed.

    After an `error` event or a lost connection, send the last whole event's `id` to any node as
    `Last-Event-ID`. Unless it is `ordered`, answers come as they settle, and some may then come again.
    """
    witness = None
    if last := x.request.headers.get("Last-Event-ID"):
        start, witness = _without_witness(last)
        match = re.fullmatch("([0-9]{1,10})-([0-9]{1,10})", start)
        if not match or max(map(int, match.groups())) >= 2**32:
            raise Invalid("Last-Event-ID must be the id of an event of this stream")
        x.query.id, x.query.after = map(int, match.groups())
    x.is_stream, x.response.headers["X-Accel-Buffering"] = True, "no"
    job, page = await on_job(partial(_first_events, witness))(x)
    while True:
        await x.begin(EVENTS)  # only now, so that a bad start gets a status of its own
        x.hold(len(page.events))
        await x.write(page.events or KEEP_ALIVE)
        x.release()
        if page.ended:
            return await x.write(event("end", b"{}"))
        page = await _next_events(x, job, page.place, KEEP_ALIVE_S)


async def _first_events(witness: Witness | None, x: Exchange, job: JobInfo) -> tuple[JobInfo, Events]:
    return job, await _next_events(x, job, Cursor(x.query.after, witness=witness), 0.0)


async def _next_events(x: Exchange, job: JobInfo, place: Cursor, wait: float) -> Events:
    """The streams that share a reply from the leader also share its rendering."""
    call = replace(place.call(job.id, PAGE, wait), ordered=x.query.ordered)
    raw = await x.ask(Forward(shard=job.shard, call=call))

    async def render() -> Events | None:
        def unless_large() -> Events | None:
            page: Seals = decoder(Seals).decode(raw)
            return None if any(seal.is_stored_apart for seal in page.seals) else _events(job, place, page)

        return await x.site.load.convert(x.job_name, len(raw), unless_large)

    if shared := await x.site.renderings.of(raw, (job.id, place.after, place.skip, place.witness), render):
        return shared
    return await _rendered(x, job, raw, partial(_events, job, place))


def _events(job: JobInfo, before: Cursor, page: Seals) -> Events:
    place, events = replace(before), []
    place.take(seal.round for seal in page.seals)
    for seal in page.seals:
        passed = max(before.after, min(seal.round, place.after))
        place.witness = latest([seal], place.witness)
        id_line = f"id: {job.id}-{passed}{_suffix(place.witness)}\n"
        events.append(event("seal", _json(seal, job), id_line.encode()))
    return Events(b"".join(events), page.ended, place)


def event(name: str, json: bytes, id_line: bytes = b"") -> bytes:
    """The id comes last. Some readers keep it at once, and would skip data that a cut connection lost."""
    return b"event: %b\ndata: %b\n%b\n" % (name.encode(), json, id_line)


def _json(seal: SealRecord, job: JobInfo) -> bytes:
    return (
        large.MARK
        if seal.is_stored_apart
        else encode(summary(seal, job.spec.aggregate, json_value(seal, job.spec.aggregate)))
    )


def _json_if_judged(seal: SealRecord, job: JobInfo, call: Submit | FindKey) -> bytes:
    hashes = (call.input_hash, call.raw_hash) if isinstance(call, Submit) else ()
    if seal.key != call.key or (hashes and not is_seal_of(seal, call.key, *hashes)):
        raise Conflict(lost_round(seal))
    if not has_judges(seal, call.version, call.needs):
        raise Conflict(other_judges(seal))
    return _json(seal, job)


async def _explanation(x: Exchange, job: JobInfo, round: int) -> bytes:
    return await _seal(
        x, job, _one(job, round), lambda seal: encode(explain(seal, job.spec)), with_value=False
    )


async def _record(x: Exchange, job: JobInfo) -> SealRecord:
    return await _seal(x, job, _one(job, x.path.round), lambda seal: seal, with_value=False)


async def _input(x: Exchange, job: JobInfo) -> bytes | None:
    call = ReadInputs(job=job.id, rounds=[x.path.round])
    found: list[bytes | None] = decoder(list[bytes | None]).decode(
        await x.ask(Forward(shard=job.shard, call=call, local=True))
    )
    return found[0]


async def _export_large(x: Exchange, job: JobInfo, seal: SealRecord, asked: bytes | None) -> bytes:
    order = large.Order(seal, job.spec.aggregate, as_export=True, asked=asked)
    if x.query.contributors:
        with contextlib.suppress(Expired):
            order.detail = await _detail(x, job, True, lambda detail: detail)
    await _render_large(x, job, order)
    return large.MARK


async def _render_large(x: Exchange, job: JobInfo, order: large.Order) -> None:
    async def read(page: int) -> bytes:
        call = ReadPage(job=job.id, round=order.seal.round, page=page)
        body: bytes = decoder(bytes).decode(await x.ask(Forward(shard=job.shard, call=call, local=True)))
        return body

    await x.render_large(order, read_all(read))


def _one(job: JobInfo, round: int, wait: float = 0.0, ordered: bool = False) -> ReadSeals:
    return ReadSeals(job=job.id, after=round - 1, limit=1, wait=wait, ordered=ordered, until=round)


async def _page(
    x: Exchange,
    job: JobInfo,
    call: ReadSeals,
    render: Callable[[Seals], T],
    with_value: bool = True,
) -> T:
    return await _rendered(x, job, await x.ask(Forward(shard=job.shard, call=call)), render, with_value)


async def _rendered(
    x: Exchange, job: JobInfo, raw: Raw, render: Callable[[Seals], T], with_value: bool = True
) -> T:
    """The page ends with its first seal whose result is stored apart, which `x` renders by itself."""
    page: Seals = await x.convert(len(raw), lambda: decoder(Seals).decode(raw))
    for count, seal in enumerate(page.seals if with_value else [], 1):
        if seal.is_stored_apart:
            page = Seals(page.seals[:count], page.ended and count == len(page.seals))
            await _render_large(x, job, large.Order(seal, job.spec.aggregate))
            break
    return await x.site.load.convert(x.job_name, len(raw), lambda: render(page))


async def _seal(
    x: Exchange,
    job: JobInfo,
    call: ReadSeals,
    render: Callable[[SealRecord], T],
    with_value: bool = True,
) -> T:
    def first(page: Seals) -> T:
        if page.seals:
            return render(page.seals[0])
        if page.ended:
            raise JobClosed(f"job {job.name!r} was closed before round {call.until} could open")
        raise NotFound(f"round {call.until} of {job.name!r} has not sealed")

    return await _page(x, job, call, first, with_value)


async def _detail(x: Exchange, job: JobInfo, values: bool, render: Callable[[Detail], T]) -> T:
    """It is read from this node's own replica if that has it, which spares the leader."""

    def convert(raw: bytes) -> T:
        detail: Detail = decoder(Detail).decode(raw)
        if values and (len(raw) > DETAIL_BYTES or (detail.values and detail.values.is_stored_apart)):
            raise TooLarge(
                f"with its values the list is over the limit of {DETAIL_BYTES:,} bytes; "
                "`tallyhouse job export` has no such limit"
            )
        return render(detail)

    call = ReadDetail(job=job.id, round=x.path.round, values=values)
    async with x.site.load.details.take(x.viewer):
        raw = await x.ask(Forward(shard=job.shard, call=call, local=True))
        return await x.convert(len(raw), lambda: convert(raw))
