"""A handler's answer as the rows and frames that carry it."""

import math
import struct
import traceback
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from tallyhouse import limits, values
from tallyhouse.transfers.store import StoreDown
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import ROW_BYTES
from tallyhouse.worker.redaction import holds_known, redact, safe_to_refuse
from tallyhouse.worker.stored import encode_result
from tallyhouse.worker.task import Abstain, Retry, Task

Result = tuple[int, bytes, bytes | None]  # a row's kind, its word, and its blob

RETRY = 255  # a kind that is never sent: the word is the wait, and the blob the error if time is short
NO_WORD = bytes(8)
pack_row = struct.Struct("<22sH8s").pack

_TRACEBACK_FRAMES = 20
_PIECE_CHARS = 800  # of one message, so that a huge one leaves room for its type and its frames
_HUGE_CHARS = 100_000
_BLOB_HEADER_BYTES = 5
_VALUES_ROOM_BYTES = limits.WORKER_FRAME_BYTES - 64
_SECONDS = struct.Struct("<d")
_pack = msgspec.msgpack.Encoder().encode


class OversizeResult(ValueError):
    """A result is too large even to read or encode. The text goes on from "the result is"."""


def of_value(value: object, has_store: bool = False) -> Result:
    """What a handler returned. A value that cannot be sent becomes an error that says why.

    A shard reads that text: see `wire.OVERSIZE_TEXTS`.
    """
    try:
        kind, word, blob = values.split(value, encode_result if has_store else values.encode)
        if blob is not None and len(blob) > limits.VALUE_BYTES:
            if not has_store:
                raise limits.needs_store("the result", len(blob), limits.VALUE_BYTES)
            limits.check_size("the result", len(blob), limits.VALUE_BYTES, "bytes besides its stored parts")
        return kind, word, blob and safe_to_refuse(blob)
    except MemoryError:
        return of_oversize(OversizeResult("too large to encode in this worker's memory"))
    except BaseException as error:  # encoding runs the methods of a user's subclasses
        return of_text(wire.ERROR, _summary(error))


def of_oversize(error: OversizeResult) -> Result:
    return of_text(wire.ERROR, f"{wire.OVERSIZE.decode()}{error}")


def of_exception(error: BaseException) -> Result:
    """What a handler raised, as text: the exception itself may hold anything. This never raises."""
    text = _traceback(error)
    with suppress(BaseException):  # a reason that cannot be shown, or a wait that is none, is an error
        causes = list(_leaves(error))
        if all(isinstance(cause, Abstain | Retry | StoreDown) for cause in causes):
            if reasons := [str(cause) for cause in causes if isinstance(cause, Abstain)]:
                return of_text(wire.ABSTAINED, reasons[0])
            after_s = max(float(cause.after) for cause in causes if isinstance(cause, Retry | StoreDown))
            if 0 <= after_s < math.inf:
                return of_retry(after_s, text)
    return of_text(wire.ERROR, text)


def _leaves(error: BaseException) -> Iterator[BaseException]:
    """A task group wraps what its tasks raise."""
    if isinstance(error, BaseExceptionGroup):
        for each in error.exceptions:
            yield from _leaves(each)
    else:
        yield error


def _traceback(error: BaseException) -> str:
    """Formatting runs the exception's own methods, and those of its causes, which may raise in turn."""
    frames = error.__traceback__
    frames = frames and frames.tb_next  # the first is the library's
    try:
        report = traceback.TracebackException(
            type(error), error, frames, limit=-_TRACEBACK_FRAMES, compact=True
        )
        if len(message := str(report)) > _HUGE_CHARS:  # formatting would copy it three times, with the GIL
            vars(report)["_str"] = _clipped(message, _PIECE_CHARS // 2).rstrip()
        pieces = list(report.format())
    except BaseException:
        pieces = [_summary(error)]
        with suppress(BaseException):
            pieces[:0] = traceback.format_tb(frames, limit=-_TRACEBACK_FRAMES)
    return "".join(map(_clipped, pieces)).rstrip()


def _summary(error: BaseException) -> str:
    with suppress(BaseException):
        return f"{type(error).__name__}: {error}"
    return type(error).__name__


def _clipped(piece: str, most_chars: int = _PIECE_CHARS) -> str:
    if len(piece) <= most_chars:
        return piece
    return f"{redact(piece, end=most_chars)}... ({len(piece):,} characters)\n"


def of_text(kind: int, text: str) -> Result:
    """An ERROR or ABSTAINED row, with no credentials. Long text keeps its end, which has the cause."""
    safe = redact(text, start=max(0, len(text) - limits.ERROR_BYTES))
    tail = safe.encode(errors="replace")[-limits.ERROR_BYTES :]
    return kind, NO_WORD, tail.decode(errors="ignore").encode()


def redacted_again(result: Result) -> Result:
    """The result of another process, without the credentials that only this one knows."""
    kind, word, blob = result
    if kind in (wire.ERROR, wire.ABSTAINED, RETRY) and blob:
        text = blob.decode()
        return (kind, word, of_text(kind, text)[2]) if holds_known(text) else result
    return kind, word, blob and safe_to_refuse(blob)


def of_retry(after_s: float, why: str) -> Result:
    text = f"{why}\nThe deadline left no time for a retry after {after_s:g} s.".lstrip()
    return RETRY, _SECONDS.pack(after_s), of_text(wire.ERROR, text)[2]


def retry_parts(result: Result) -> tuple[float, Result]:
    """The seconds to wait, and the failure to send if there is no time for that."""
    _, word, text = result
    return _SECONDS.unpack(word)[0], (wire.ERROR, NO_WORD, text)


def numbers_frames(rows: list[bytes], done: int) -> bytes:
    if len(rows) <= wire.FRAME_ROWS:
        return frame(wire.NUMBERS, b"".join(rows), done)
    starts = range(0, len(rows), wire.FRAME_ROWS)
    return b"".join(numbers_frames(rows[at : at + wire.FRAME_ROWS], done) for at in starts)


def values_frames(tasks: list[Task], done: int) -> bytes:
    return b"".join(
        frame(wire.VALUES, _pack([b"".join([task.row for task in part]), [task.blob for task in part]]), done)
        for part in _frame_loads(tasks)
    )


def retrying_frames(notes: list[tuple[bytes, bytes]], done: int) -> bytes:
    """Each note is a RETRYING row and its blob."""
    return b"".join(frame(wire.VALUES, _pack([row, [error]]), done) for row, error in notes)


def is_error(task: Task) -> bool:
    return task.row[wire.TICKET_BYTES] == wire.ERROR


def size_bytes(task: Task) -> int:
    return ROW_BYTES if task.blob is None else ROW_BYTES + _BLOB_HEADER_BYTES + len(task.blob)


def _frame_loads(tasks: list[Task]) -> Iterator[list[Task]]:
    start = used = 0
    for at, task in enumerate(tasks):
        size = size_bytes(task)
        if used + size > _VALUES_ROOM_BYTES or at - start == wire.FRAME_ROWS:
            yield tasks[start:at]
            start, used = at, 0
        used += size
    yield tasks[start:]
