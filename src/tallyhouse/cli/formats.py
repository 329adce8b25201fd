"""Chooses the reader for a file of records."""

import codecs
from collections.abc import Collection
from typing import NamedTuple

from tallyhouse.cli.json_files import each_value, json_records, json_values, records_at
from tallyhouse.cli.records import Record
from tallyhouse.cli.tables import Dialect, Hints, has_delimiter, table_records
from tallyhouse.config.files import decode_text
from tallyhouse.errors import Invalid

FORMATS = "jsonl", "json", "csv", "tsv", "parquet"

END_OF_FILE = "\x1a"  # which `copy` on Windows adds
_BY_EXTENSION = {f".{format}": format for format in FORMATS} | {".ndjson": "jsonl"}


class Layout(NamedTuple):
    """What the user has said about a file."""

    format: str | None = None
    encoding: str | None = None
    records_path: str | None = None  # to the records that a JSON value wraps
    dialect: Dialect = Dialect()
    fields: Collection[str] = ()  # that each record has


def read_records(data: bytes, suffix: str, layout: Layout) -> tuple[str, list[Record]]:
    """The file's format and its records. An error leaves the file's name to the caller."""
    named = named_format(suffix)
    format = layout.format or named
    if format == "parquet":
        check_options(format, layout)
        return format, _parquet_records(data, layout.fields)
    try:
        text = decode_text(data, layout.encoding).removesuffix(END_OF_FILE)
    except Invalid as error:
        raise Invalid(f"{error}. Name its --encoding, such as cp1252, or check its file extension") from None
    format = format or _format_of(text)
    check_options(format, layout)
    if format in ("csv", "tsv"):
        is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        return format, table_records(text, layout.dialect, hints_for(format, named, is_utf16, layout))
    if layout.records_path is not None:
        return format, records_at(text, layout.records_path)
    if layout.format == "jsonl":
        return format, each_value(text)
    return format, json_records(text, is_document=format == "json", is_lines=named == format == "jsonl")


def named_format(suffix: str) -> str | None:
    return _BY_EXTENSION.get(suffix.lower())


def hints_for(format: str, named: str | None, is_utf16: bool, layout: Layout) -> Hints:
    return Hints("\t" if "tsv" in (format, named) else ",", is_utf16, layout.fields)


def _format_of(text: str) -> str:
    """Where neither an option nor an extension gives it, a file is a table only if it cannot be JSON."""
    if text.lstrip().startswith(("{", "[")):
        return "jsonl"
    try:
        next(json_values(text), None)
    except Invalid as error:
        if has_delimiter(text):
            return "csv"
        raise Invalid(f"{error}. If it is a table, give --format csv or tsv") from None
    return "jsonl"


def check_options(format: str, layout: Layout) -> None:
    if layout.dialect != Dialect() and format not in ("csv", "tsv"):
        raise Invalid(f"it is read as {format}, but options for a table were given. Add --format csv or tsv")
    if layout.records_path is not None and format not in ("json", "jsonl"):
        raise Invalid(f"it is read as {format}, and --records is for JSON")


def _parquet_records(data: bytes, fields: Collection[str]) -> list[Record]:
    try:
        from tallyhouse.cli.parquet import parquet_records
    except ImportError:
        raise Invalid("reading Parquet needs pyarrow: pip install 'tallyhouse[parquet]'") from None
    return parquet_records(data, fields)
