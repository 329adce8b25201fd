"""Makes a blob of each `{"$file": PATH}` in what a command writes.

A command may copy an input or a model's output into its reply, so only the files of one folder are taken.
"""

import os
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from tallyhouse import limits, values
from tallyhouse.blobs import Blob, Stub
from tallyhouse.errors import Invalid
from tallyhouse.transfers.cache import file_chunks
from tallyhouse.worker.results import OversizeResult
from tallyhouse.worker.stored import spool

FOLDER_VARIABLE = "TALLYHOUSE_FILES"


def with_files(said: dict[str, object], has_store: bool, is_last: bool) -> dict[str, object]:
    """Copies are taken now, so the command must wait: for its next task, or for a confirmation."""
    take = partial(_take, has_store) if is_last or said.get("confirm") else _refuse_unconfirmed
    return said | {name: _replaced(said[name], take, 0) for name in ("value", "save") if name in said}


def _replaced(data: object, take: Callable[[str], Blob], depth: int) -> object:
    if depth > 2 * values.MAX_DEPTH:  # too deep to be encoded
        return data
    match data:
        case list():
            return [_replaced(item, take, depth + 1) for item in data]
        case {"$file": str(path), **others} if not others:
            return take(path)
        case {"$dict": dict(members), **others} if not others:
            return {"$dict": {key: _replaced(item, take, depth + 1) for key, item in members.items()}}
        case dict():
            return {key: _replaced(item, take, depth + 1) for key, item in data.items()}
    return data


def _refuse_unconfirmed(path: str) -> Blob:
    raise Invalid('a save with a "$file" needs "confirm": true; leave the file alone until the answer comes')


def _take(has_store: bool, given: str) -> Blob:
    if not has_store:
        raise Invalid('a "$file" needs a cluster that has a --store')
    folder, path = os.environ.get(FOLDER_VARIABLE), Path(os.path.realpath(given))
    if not folder or not path.is_relative_to(os.path.realpath(folder)):
        raise Invalid(f'its "$file" {given!r} must be in the folder that {FOLDER_VARIABLE} names')
    try:
        before = path.stat()
        if before.st_size > limits.OBJECT_BYTES:
            raise OversizeResult(f"a file of {before.st_size:,} bytes; the limit is {limits.OBJECT_BYTES:,}")
        if not path.is_file():
            raise OSError(f"{given!r} is not a regular file")
        return Blob(Stub(spool(_unchanged(path, before))))
    except OSError as error:
        raise Invalid(f'its "$file" cannot be taken: {error}') from None


def _unchanged(path: Path, before: os.stat_result) -> Iterator[bytes]:
    yield from file_chunks(path)
    after = path.stat()
    if (after.st_mtime_ns, after.st_size) != (before.st_mtime_ns, before.st_size):
        raise Invalid(f'its "$file" {os.fspath(path)!r} changed while it was being copied')
