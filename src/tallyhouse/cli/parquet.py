"""Reads Parquet into records. Dates, times and decimals become text, as values have no such types."""

import datetime
import re
from collections.abc import Callable, Collection
from functools import partial
from struct import unpack
from typing import Any

import msgspec
import pyarrow
import pyarrow.compute
import pyarrow.parquet
from pyarrow import types

from tallyhouse.cli.parquet_types import range_indexes, renamed_indexes, restored, row_numbers, stored
from tallyhouse.cli.records import Record, numbered
from tallyhouse.errors import Invalid
from tallyhouse.values import shown

Convert = Callable[[Any], Any]

_BILLION = 10**9
_FILE_START = re.compile(
    rb"PAR1\x15[\x00\x04\x06]\x15"
)  # the format's mark, and the start of a page's header


def parquet_records(data: bytes, named: Collection[str]) -> list[Record]:
    """Row numbers are no part of a record, unless the user has named their column."""
    try:
        table = _checked_table(data)
        columns = {
            field.name: restored(field, _column_values(stored(table[field.name]))) for field in table.schema
        }
        renamed = {name: columns[field] for name, field in renamed_indexes(table).items()}
        for name, index in (range_indexes(table) | renamed).items():
            if columns.setdefault(name, index) != index:
                raise ValueError(f"its index and a column are both named {name!r}, and differ. Rename one")
    except (pyarrow.ArrowException, OSError, ValueError, TypeError, LookupError, OverflowError) as error:
        raise Invalid(f"cannot read it as Parquet: {error}") from None
    rows = zip(*columns.values(), strict=True)
    records = numbered("row", (dict(zip(columns, row, strict=True)) for row in rows))
    numbers = row_numbers(table)
    if len(numbers) in (0, len(columns)) or any(name.casefold() in numbers for name in named):
        return records
    return [each._replace(row_numbers={name: each.value.pop(name) for name in numbers}) for each in records]


def _checked_table(data: bytes) -> Any:
    open_file = partial(pyarrow.parquet.ParquetFile, page_checksum_verification=True)
    file = open_file(pyarrow.BufferReader(data))
    _check_is_one_file(data, file.metadata)
    table = file.read()
    if any(column.physical_type == "INT96" for column in file.schema):
        table = _unwrapped(
            table, open_file(pyarrow.BufferReader(data), coerce_int96_timestamp_unit="us").read()
        )
    table.validate(full=True)
    if table.num_rows != file.metadata.num_rows:
        raise ValueError(f"it says that it has {file.metadata.num_rows:,} rows, and holds {table.num_rows:,}")
    if len(set(table.column_names)) < table.num_columns:
        raise ValueError(f"two of its columns have the same name: {shown(table.column_names)}")
    for path in (column.path for column in file.schema if column.converted_type == "INTERVAL"):
        if path not in table.column_names:
            raise ValueError(f"{path!r} is an interval inside another column. Give it a column of its own")
        texts = [_unless_null(_interval_text, cell) for cell in table[path].to_pylist()]
        table = table.set_column(table.column_names.index(path), path, pyarrow.array(texts, "string"))
    return table


def _interval_text(cell: bytes) -> str:
    """DuckDB writes durations so, and Arrow gives only their bytes."""
    months, days, milliseconds = unpack("<III", cell)
    rest = str(msgspec.to_builtins(datetime.timedelta(days, milliseconds=milliseconds)))
    return f"P{months}M{rest[1:]}" if months else rest


def _check_is_one_file(data: bytes, metadata: Any) -> None:
    """Only the last footer is read. If another file comes before its own, it leaves that many bytes over."""
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    used = sum(group.column(at).total_compressed_size for group in groups for at in range(group.num_columns))
    if second := _FILE_START.search(data, 1, len(data) - used):
        raise ValueError(
            f"another file starts at byte {second.start():,}. Parquet files cannot be joined end to end, so "
            "submit each by itself"
        )


def _unwrapped(fine: Any, coarse: Any) -> Any:
    """Spark's INT96 times wrap round in nanoseconds after 2262, so such a column is read in microseconds."""
    columns = [
        ours if _microseconds(ours) == _microseconds(theirs) else theirs
        for ours, theirs in zip(fine.columns, coarse.columns, strict=True)
    ]
    fields = [field.with_type(column.type) for field, column in zip(fine.schema, columns, strict=True)]
    return pyarrow.table(columns, schema=pyarrow.schema(fields, fine.schema.metadata))


def _microseconds(column: Any) -> list[Any]:
    """Each column of times that it holds, however deep. A cast alone would round a time before 1970 up."""
    kind = column.type
    if types.is_timestamp(kind):
        floored = pyarrow.compute.floor_temporal(
            column.cast(pyarrow.timestamp(kind.unit)), unit="microsecond"
        )
        return [floored.cast(pyarrow.timestamp("us"), safe=False)]
    if types.is_struct(kind):
        return [times for part in column.flatten() for times in _microseconds(part)]
    if types.is_map(kind):
        keys = pyarrow.chunked_array([chunk.keys for chunk in column.chunks], kind.key_type)
        items = pyarrow.chunked_array([chunk.items for chunk in column.chunks], kind.item_type)
        return _microseconds(keys) + _microseconds(items)
    return _microseconds(pyarrow.compute.list_flatten(column)) if kind.num_fields else []


def _column_values(column: Any) -> Any:
    counted_type, convert = _nanoseconds_as_counts(column.type)
    if counted_type == column.type:
        return msgspec.to_builtins(column.to_pylist(), builtin_types=[bytes])
    counts = column.cast(counted_type).to_pylist()
    return msgspec.to_builtins([_unless_null(convert, each) for each in counts], builtin_types=[bytes])


def _nanoseconds_as_counts(kind: Any) -> tuple[Any, Convert]:
    """Python's times stop at microseconds, so finer ones leave Arrow as integers, however deep they lie.

    Returns the type to cast to, and the function that turns the integers in one of its values into text.
    """
    if getattr(kind, "unit", None) == "ns":
        return pyarrow.int64(), _time_writer(kind)
    if types.is_struct(kind):
        parts = {field.name: _nanoseconds_as_counts(field.type) for field in kind}
        return (
            pyarrow.struct([field.with_type(parts[field.name][0]) for field in kind]),
            lambda struct: {name: _unless_null(parts[name][1], each) for name, each in struct.items()},
        )
    if types.is_map(kind):
        key_type, convert_key = _nanoseconds_as_counts(kind.key_type)
        item_type, convert = _nanoseconds_as_counts(kind.item_type)
        return (
            pyarrow.map_(key_type, item_type),
            lambda pairs: [(convert_key(key), _unless_null(convert, item)) for key, item in pairs],
        )
    if types.is_list(kind) or types.is_large_list(kind) or types.is_fixed_size_list(kind):
        item_type, convert = _nanoseconds_as_counts(kind.value_type)
        if item_type != kind.value_type:
            return pyarrow.large_list(item_type), lambda items: [_unless_null(convert, one) for one in items]
    return kind, lambda value: value


def _unless_null(convert: Convert, value: Any) -> Any:
    return None if value is None else convert(value)


def _time_writer(kind: Any) -> Convert:
    if types.is_duration(kind):
        return _duration_text
    if types.is_time(kind):
        return lambda count: _timestamp_text(None, count).partition("T")[2]
    zone = pyarrow.scalar(0, pyarrow.timestamp("s", kind.tz)).as_py().tzinfo
    return partial(_timestamp_text, zone)


def _timestamp_text(zone: datetime.tzinfo | None, count: int) -> str:
    seconds, nanoseconds = divmod(count, _BILLION)
    moment = datetime.datetime.fromtimestamp(seconds, zone or datetime.UTC)
    text: str = msgspec.to_builtins(moment if zone else moment.replace(tzinfo=None))
    offset_at = len("2020-01-02T03:04:05")
    return text[:offset_at] + _fraction(nanoseconds) + text[offset_at:]


def _duration_text(count: int) -> str:
    if count % 1000 == 0:
        return str(msgspec.to_builtins(datetime.timedelta(microseconds=count // 1000)))
    seconds, nanoseconds = divmod(abs(count), _BILLION)
    return f"{'-' if count < 0 else ''}PT{seconds}{_fraction(nanoseconds)}S"


def _fraction(nanoseconds: int) -> str:
    """Six digits where they are enough, so that a time has the same text in any unit."""
    return f".{nanoseconds:09}".removesuffix("000") if nanoseconds else ""
