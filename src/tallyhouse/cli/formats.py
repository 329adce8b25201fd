"""Reads a file of records in the forms that evaluation sets ship in.

The file's name or an option gives its compression and its format. Its content never does.
"""

import bz2
import gzip
import io
import json
import lzma
import re
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path, PurePath
from typing import Any, NamedTuple

import msgspec

from tallyhouse import values
from tallyhouse.cli.tables import Dialect, table_records
from tallyhouse.config.files import decode_text
from tallyhouse.errors import Invalid
from tallyhouse.values import shown

FORMATS = "jsonl", "json", "csv", "tsv", "parquet"
Records = Sequence[tuple[str, Any]]  # each with its place in the file

_SPACE = re.compile(r"[ \t\r\n]*")
_LINE_END = re.compile(r"[ \t]*(?:[\r\n]|\Z)")


class Layout(NamedTuple):
    """What the user has said about a file."""

    format: str | None = None
    encoding: str | None = None
    records_field: str | None = None  # of a JSON object that wraps the list of records
    dialect: Dialect = Dialect()


class JsonValue(NamedTuple):
    first_line: int
    last_line: int
    value: Any


def read_records(path: Path, layout: Layout) -> tuple[str, Records]:
    """The file's format and its records. An error leaves the file's name to the caller."""
    name, data = unpacked(path)
    suffix = name.suffix.lower().removeprefix(".")
    format = layout.format or (suffix if suffix in FORMATS else "jsonl")
    if layout.dialect != Dialect() and format not in ("csv", "tsv"):
        raise Invalid(f"it is read as {format}, but options for a table were given. Add --format csv or tsv")
    if layout.records_field is not None and format not in ("json", "jsonl"):
        raise Invalid(f"it is read as {format}, and --records is for JSON")
    if format == "parquet":
        return format, _parquet_records(data)
    try:
        text = decode_text(data, layout.encoding)
    except Invalid as error:
        raise Invalid(f"{error}. Name its --encoding, such as cp1252, or check its file extension") from None
    if format in ("json", "jsonl"):
        return format, _json_records(list(json_values(text)), format, layout)
    usual = "\t" if "tsv" in (format, suffix) else None
    return format, table_records(text, layout.dialect._replace(delimiter=layout.dialect.delimiter or usual))


def unpacked(path: Path) -> tuple[PurePath, bytes]:
    """The name and content of a file, or of the one that is compressed in it."""
    suffix = path.suffix.lower()
    try:
        data = path.read_bytes()
    except OSError as error:
        raise Invalid(f"cannot read it: {error.strerror}") from None
    try:
        if suffix == ".zip":
            return _only_member(data)
        if suffix in _DECOMPRESSORS:
            return path.with_suffix(""), _DECOMPRESSORS[suffix](data)
    except (
        OSError,
        EOFError,
        ValueError,
        RuntimeError,
        zlib.error,
        lzma.LZMAError,
        zipfile.BadZipFile,
    ) as error:
        raise Invalid(f"cannot unpack it as {suffix}: {error}") from None
    return path, data


def _only_member(data: bytes) -> tuple[PurePath, bytes]:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        names = [name for name in archive.namelist() if not name.endswith("/")]
        names = [name for name in names if not name.startswith("__MACOSX/")]
        if len(names) != 1:
            raise ValueError(f"it must hold one file, and has {shown(names)}")
        return PurePath(names[0]), archive.read(names[0])


def _zstd_decompress(data: bytes) -> bytes:
    """A frame at a time, so that a file that is cut short cannot pass for a whole one."""
    import zstandard

    parts = []
    while data:
        frame = zstandard.ZstdDecompressor(max_window_size=1 << 31).decompressobj()
        try:
            parts.append(frame.decompress(data))
        except zstandard.ZstdError as error:
            raise ValueError(error) from None
        if not frame.eof:
            raise EOFError("the file is cut short")
        data = frame.unused_data
    return b"".join(parts)


_DECOMPRESSORS: dict[str, Callable[[bytes], bytes]] = {
    ".gz": gzip.decompress,
    ".bz2": bz2.decompress,
    ".xz": lzma.decompress,
    ".zst": _zstd_decompress,
}


def json_values(text: str) -> Iterator[JsonValue]:
    """Values that each start on a new line: JSON Lines, one JSON document, or what `jq` prints."""
    line, end = 1, 0
    while (start := _skip_space(text, end)) < len(text):
        first_line = line + text.count("\n", end, start)
        try:
            value, end = values.JSON.raw_decode(text, start)
        except (ValueError, RecursionError) as error:
            names_its_line = isinstance(error, json.JSONDecodeError) and error.lineno == first_line
            place = "" if names_its_line else f"line {first_line}: "
            raise Invalid(place + values.json_fault(error)) from None
        line = first_line + text.count("\n", start, end)
        if not _LINE_END.match(text, end):
            value_text, rest = text[start:end], text[end : end + 30]
            raise Invalid(f"line {line}: found {rest!r} after the JSON value {shown(value_text)}")
        yield JsonValue(first_line, line, value)


def _skip_space(text: str, position: int) -> int:
    space = _SPACE.match(text, position)
    assert space
    return space.end()


def _json_records(found: list[JsonValue], format: str, layout: Layout) -> Records:
    """Each value is a record, unless the file is one value that holds the records."""
    if layout.records_field is not None:
        lists = [_wrapped_list(each, layout.records_field) for each in found]
        return _numbered("item", [record for records in lists for record in records])
    if len(found) == 1 and layout.format != "jsonl":
        ((first_line, last_line, value),) = found
        is_document = format == "json" or last_line > first_line
        if is_document and isinstance(value, list):
            return _numbered("item", value)
        if _is_list_of_objects(value):
            raise Invalid(
                f"it is one JSON array, {shown(value)}. Give --format json to send each item, "
                "or --format jsonl to send the array as one input"
            )
        if is_document and isinstance(value, dict):
            _check_is_one_record(value)
    return [(f"line {each.first_line}", each.value) for each in found]


def _wrapped_list(found: JsonValue, field: str) -> list[Any]:
    records = found.value.get(field) if isinstance(found.value, dict) else None
    if not isinstance(records, list):
        raise Invalid(f"line {found.first_line}: there is no list named {field!r} in {shown(found.value)}")
    return records


def _check_is_one_record(document: dict[str, Any]) -> None:
    as_one = "or give --format jsonl to send the object as one input"
    for name, member in document.items():
        if _is_list_of_objects(member):
            raise Invalid(f"it is one JSON object. Give --records {name!r} to send each item there, {as_one}")
    if document and all(isinstance(member, dict | list) for member in document.values()):
        raise Invalid(
            f"it is one JSON object, {shown(document)}, and not a list of records. Save it as a list "
            f'(in pandas, with orient="records"), name its list with --records, {as_one}'
        )


def _is_list_of_objects(value: object) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], dict)


def _parquet_records(data: bytes) -> Records:
    """Dates, times and decimals become text, as values have no such types."""
    try:
        import pyarrow
        import pyarrow.parquet
    except ImportError:
        raise Invalid("reading Parquet needs pyarrow: pip install 'tallyhouse[parquet]'") from None
    try:
        table = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(data)).read()
        if len(set(table.column_names)) < table.num_columns:
            raise ValueError(f"two of its columns have the same name: {shown(table.column_names)}")
        return _numbered("row", msgspec.to_builtins(table.to_pylist(), builtin_types=[bytes]))
    except (pyarrow.ArrowException, OSError, ValueError, TypeError, OverflowError) as error:
        raise Invalid(f"cannot read it as Parquet: {error}") from None


def _numbered(noun: str, records: list[Any]) -> Records:
    return [(f"{noun} {number}", record) for number, record in enumerate(records, 1)]
