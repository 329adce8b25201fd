"""Turns a file's records into keyed inputs. All of it is checked before any is submitted."""

import os
import weakref
from array import array
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from heapq import nlargest
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import click
import numpy as np

from tallyhouse import values
from tallyhouse.cli.archives import STANDARD_INPUT, unpacked
from tallyhouse.cli.formats import FORMATS, Layout, read_records
from tallyhouse.cli.json_files import json_values
from tallyhouse.cli.large_files import LargeFile, NeedsWholeFile
from tallyhouse.cli.records import Record
from tallyhouse.cli.tables import Dialect
from tallyhouse.client.window import SAMPLE_KEYS, known_keys
from tallyhouse.config.files import decode_text
from tallyhouse.errors import Invalid
from tallyhouse.model.job import check_name, encode_input
from tallyhouse.model.question import key_of_encoded
from tallyhouse.text import counted

COLUMNS_SHOWN = 30
WHOLE_BYTES = 2 << 20  # of a file that is read at once
QUIET_PIECES = 16  # of a larger one, whose check takes a second or two

F = TypeVar("F", bound=Callable[..., Any])

file_argument = click.argument(
    "file", type=click.Path(), callback=lambda _, __, name: STANDARD_INPUT if name == "-" else Path(name)
)


class Input(NamedTuple):
    place: str  # such as "line 3"
    key: str
    value: Any
    data: bytes  # the value, encoded
    row_numbers: dict[str, int] | None = None  # that were left out of the value


def file_options(command: F) -> F:
    """The options whose values `read_inputs` takes."""
    options = (
        click.option(
            "--key", "key_field", metavar="FIELD", help="The field that names each input. Default: its hash."
        ),
        click.option(
            "--input", "input_field", metavar="FIELD", help="Send only this field. Default: the record."
        ),
        click.option("--format", type=click.Choice(FORMATS), help="Default: the file's extension."),
        click.option("--encoding", metavar="NAME", help="Default: UTF-8, or UTF-16 with a byte-order mark."),
        click.option(
            "--records", "records_field", metavar="PATH", help="Where JSON holds them, such as data.test."
        ),
        click.option(
            "--delimiter", metavar="CHAR", callback=_delimiter, help="Or `tab`. Default: the one that fits."
        ),
        click.option("--quotes/--no-quotes", default=None, help="Whether quotes wrap a table's cells."),
        click.option("--columns", metavar="A,B,C", help="The columns' names, for a table with no header."),
        click.option("--header", is_flag=True, help="A table's first row is its header, however it looks."),
    )
    for option in reversed(options):
        option(command)
    return command


def _delimiter(context: click.Context, option: click.Parameter, given: str | None) -> str | None:
    if given in ("tab", r"\t"):
        return "\t"
    if given is not None and (len(given) != 1 or given in '"\r\n'):
        raise click.BadParameter(f"it must be `tab` or one character that is not a quote, not {given!r}")
    return given


def read_inputs(
    path: Path,
    *,
    key_field: str | None = None,
    input_field: str | None = None,
    format: str | None = None,
    encoding: str | None = None,
    records_field: str | None = None,
    delimiter: str | None = None,
    quotes: bool | None = None,
    columns: str | None = None,
    header: bool = False,
) -> "list[Input] | LargeInputs":
    """Without a key field an input's key is its hash, so that editing the file repeats nothing else."""
    dialect = Dialect(delimiter, quotes, None if columns is None else columns.split(","), header)
    fields = [name for name in (key_field, input_field) if name is not None]
    layout = Layout(format, encoding, records_field, dialect, fields)
    with _naming(path), ExitStack() as cleanup:
        suffix, file = unpacked(path)
        cleanup.enter_context(file)
        if os.fstat(file.fileno()).st_size > WHOLE_BYTES:
            with suppress(NeedsWholeFile):
                large = LargeInputs(path, LargeFile(file, suffix, layout), key_field, input_field)
                weakref.finalize(large, cleanup.pop_all().close)
                return large
        file.seek(0)
        format, records = read_records(file.read(), suffix, layout)
        inputs = list(_unique(_Keying(format, key_field, input_field).inputs(records)))
        if not inputs:
            raise Invalid("it has no inputs")
    _show_columns(format, len(records), records, input_field)
    return inputs


def with_row_numbers(inputs: Iterable[Input], key_field: str | None) -> list[Input]:
    records = [Record(each.place, each.value | each.row_numbers) for each in inputs]
    return list(_Keying("parquet", key_field, None).inputs(records))


class LargeInputs:
    """All are checked at first, and none is kept but the largest. Each pass reads the file again."""

    def __init__(self, path: Path, file: LargeFile, key_field: str | None, input_field: str | None) -> None:
        self._path, self._file, self._fields = path, file, (key_field, input_field)
        self._count, hashes, first = 0, array("q"), list[Record]()
        keying, spread = _Keying(file.format, key_field, input_field), _Spread()
        self.largest = list[Input]()
        for number, piece in enumerate(file.pieces()):
            if number == QUIET_PIECES:
                click.echo("Checking the whole file before any of it is sent.", err=True)
            first, inputs = first or piece, list(keying.inputs(piece))
            keys = [each.key for each in inputs]
            spread.add(keys[spread.wanted_after(self._count)])
            hashes.extend(map(hash, () if key_field is None else keys))
            self.largest = nlargest(1, self.largest + inputs, key=lambda each: len(each.data))
            self._count += len(keys)
        self.sample_keys = known_keys(dict.fromkeys(spread.keys))
        ordered = np.sort(hashes)
        if repeated := set(ordered[1:][ordered[1:] == ordered[:-1]].tolist()):
            deque(_unique(each for each in self._read() if hash(each.key) in repeated), maxlen=0)
        _show_columns(file.format, self._count, first, input_field)

    def __len__(self) -> int:
        return self._count

    def __iter__(self) -> Iterator[Input]:
        with _naming(self._path):
            yield from self._read()

    def _read(self) -> Iterator[Input]:
        keying = _Keying(self._file.format, *self._fields)
        for piece in self._file.pieces():
            yield from keying.inputs(piece)


class _Spread:
    """An even spread of a file's keys, taken before its length is known."""

    def __init__(self) -> None:
        self.keys, self._step = list[str](), 1

    def wanted_after(self, count: int) -> slice:
        return slice(-count % self._step, None, self._step)

    def add(self, wanted: Iterable[str]) -> None:
        self.keys += wanted
        while len(self.keys) > 2 * SAMPLE_KEYS:
            self.keys, self._step = self.keys[::2], 2 * self._step


class _Keying:
    def __init__(self, format: str, key_field: str | None, input_field: str | None) -> None:
        self._is_json, self._key_field, self._input_field = (
            format in ("json", "jsonl"),
            key_field,
            input_field,
        )
        self._hashes: set[int] = set()
        self._copies: Counter[int] = Counter()

    def inputs(self, records: list[Record]) -> Iterator[Input]:
        for place, record, name, row_numbers in records:
            try:
                value = record if self._input_field is None else _field(record, self._input_field)
                if self._is_json:
                    value = values.from_json(value)
                data = encode_input(value)
                if self._key_field is not None:
                    key = _key(_field(record, self._key_field))
                else:
                    key = self._hashed(data) if name is None else _key(name)
            except ValueError as error:
                raise Invalid(f"{place}: {error}") from None
            yield Input(place, key, value, data, row_numbers if self._input_field is None else None)

    def _hashed(self, data: bytes) -> str:
        key = key_of_encoded(data)
        number = int(key, 16)  # which takes less memory
        if number not in self._hashes:
            self._hashes.add(number)
            return key
        self._copies[number] += 1
        return f"{key}-{self._copies[number] + 1}"


def _unique(inputs: Iterable[Input]) -> Iterator[Input]:
    places: dict[str, str] = {}
    for each in inputs:
        if each.key in places:
            raise Invalid(f"{each.place}: key {each.key!r} is also on {places[each.key]}")
        places[each.key] = each.place
        yield each


def _show_columns(format: str, count: int, records: list[Record], input_field: str | None) -> None:
    """So that the user can see how the file was read before the first seal."""
    noun = "field" if format in ("json", "jsonl") else "column"
    names = list(dict.fromkeys(name for _, value, *_ in records if isinstance(value, dict) for name in value))
    if names:
        listed = ", ".join(map(values.shown, names[:COLUMNS_SHOWN])) + (
            ", ..." if names[COLUMNS_SHOWN:] else ""
        )
        read = f"Read {counted(count, 'record')} with {counted(len(names), noun)}: {listed}."
        sent = "" if input_field is None else f" Only {values.shown(input_field)} is sent."
        click.echo(read + sent, err=True)


def json_lines(path: Path) -> Iterator[tuple[int, Any]]:
    """Each value with its line's number."""
    with _naming(path):
        with unpacked(path)[1] as file:
            text = decode_text(file.read())
        yield from ((each.first_line, each.value) for each in json_values(text))


@contextmanager
def _naming(place: object) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise Invalid(f"{place}: {error}") from None


def _key(value: object) -> str:
    if type(value) not in (str, int):
        raise Invalid(f"a key must be text or a whole number, not {values.shown(value)}")
    key = str(value).strip()
    check_name("a key", key)
    return key


def _field(record: Any, name: str) -> Any:
    """The one of that name, or else the only one that has it in another case."""
    if not isinstance(record, dict):
        raise Invalid(f"{values.shown(record)} is not an object, so it has no field {name!r}")
    if name in record:
        return record[name]
    alike = [each for each in record if each.casefold() == name.casefold()]
    if len(alike) != 1:
        raise Invalid(f"there is no field {name!r}, only {list(record)!r:.200}")
    return record[alike[0]]
