"""Turns a file's records into keyed inputs. All of it is checked before any of it is submitted."""

import hashlib
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import click

from tallyhouse import values
from tallyhouse.cli.archives import STANDARD_INPUT, unpacked
from tallyhouse.cli.formats import FORMATS, Layout, read_records
from tallyhouse.cli.json_files import json_values
from tallyhouse.cli.tables import Dialect
from tallyhouse.config.files import decode_text
from tallyhouse.errors import Invalid
from tallyhouse.model.job import check_name, encode_input
from tallyhouse.text import counted

COLUMNS_SHOWN = 30

F = TypeVar("F", bound=Callable[..., Any])

file_argument = click.argument(
    "file", type=click.Path(), callback=lambda _, __, name: STANDARD_INPUT if name == "-" else Path(name)
)


class Input(NamedTuple):
    place: str  # such as "line 3"
    key: str
    value: Any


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
) -> list[Input]:
    """Without a key field an input's key is its hash, so that editing the file repeats nothing else."""
    dialect = Dialect(delimiter, quotes, None if columns is None else columns.split(","), header)
    fields = [field for field in (key_field, input_field) if field]
    inputs: dict[str, Input] = {}
    copies: Counter[str] = Counter()
    with _naming(path):
        format, records = read_records(path, Layout(format, encoding, records_field, dialect, fields))
        for place, record, name in records:
            try:
                value = record if input_field is None else _field(record, input_field)
                if format in ("json", "jsonl"):
                    value = values.from_json(value)
                data = encode_input(value)
                if key_field is not None:
                    key = _key(_field(record, key_field))
                else:
                    key = _hashed(data, copies) if name is None else _key(name)
                if key in inputs:
                    raise Invalid(f"key {key!r} is also on {inputs[key].place}")
            except ValueError as error:
                raise Invalid(f"{place}: {error}") from None
            inputs[key] = Input(place, key, value)
        if not inputs:
            raise Invalid("it has no inputs")
    noun = "field" if format in ("json", "jsonl") else "column"
    _show_columns(noun, [each.value for each in records], input_field)
    return list(inputs.values())


def _show_columns(noun: str, records: list[Any], input_field: str | None) -> None:
    """So that the user can see how the file was read before the first seal."""
    names = list(dict.fromkeys(name for record in records if isinstance(record, dict) for name in record))
    if names:
        listed = ", ".join(map(values.shown, names[:COLUMNS_SHOWN])) + (
            ", ..." if names[COLUMNS_SHOWN:] else ""
        )
        read = f"Read {counted(len(records), 'record')} with {counted(len(names), noun)}: {listed}."
        sent = "" if input_field is None else f" Only {values.shown(input_field)} is sent."
        click.echo(read + sent, err=True)


def json_lines(path: Path) -> Iterator[tuple[int, Any]]:
    """Each value with its line's number."""
    with _naming(path):
        _, data = unpacked(path)
        yield from ((each.first_line, each.value) for each in json_values(decode_text(data)))


@contextmanager
def _naming(place: object) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise Invalid(f"{place}: {error}") from None


def _hashed(data: bytes, copies: Counter[str]) -> str:
    key = hashlib.sha256(values.canonical(data)).hexdigest()[:16]
    copies[key] += 1
    return key if copies[key] == 1 else f"{key}-{copies[key]}"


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
