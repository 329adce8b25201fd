"""Reads CSV and TSV text into records, with every cell exactly as the file has it.

Nothing is guessed. The delimiter comes from an option, a `sep=` line or the file's name. Where the text fits
another reading that would give other cells, it is refused with the option that settles the matter.
"""

import csv
import io
import re
import sys
from collections import Counter
from collections.abc import Iterator
from typing import Final, NamedTuple

from tallyhouse.errors import Invalid
from tallyhouse.text import counted
from tallyhouse.values import shown

Row = tuple[int, list[str]]  # the line that it starts on, and its cells
Records = list[tuple[str, dict[str, str]]]  # each with its place in the file

_OTHER_DELIMITERS = {";": "';'", "\t": "tab", "|": "'|'"}  # and how each is given as an option
_DECLARATION = re.compile(r'sep=([^"\r\n])(?=[\r\n])')  # a first line that spreadsheets write and obey


class Dialect(NamedTuple):
    """None stands for what the user has not said."""

    delimiter: str | None = None
    quotes: bool | None = None
    columns: list[str] | None = None  # the names, for a file that has no header


def table_records(text: str, dialect: Dialect) -> Records:
    """Each row as a dict by the columns' names. Cells stay text, as only the handler knows their types."""
    csv.field_size_limit(sys.maxsize)
    if declared := _DECLARATION.match(text):
        text, dialect = text[declared.end() :], dialect._replace(delimiter=dialect.delimiter or declared[1])
    if dialect.delimiter is None:
        _check_commas(text)
        dialect = dialect._replace(delimiter=",")
    if dialect.quotes is None and dialect.delimiter == "\t":
        return _tab_records(text, dialect)
    return _records(text, dialect)


def _check_commas(text: str) -> None:
    """Refuse a table that seems to have another delimiter, as it might pass for one with fewer columns."""
    one_column = next(_widths(text, ","), 0) == 1
    for other, option in _OTHER_DELIMITERS.items():
        header = next(_widths(text, other), 1)
        if header == 1 and not one_column:
            continue
        rows = list(_widths(text, other))[1:]
        advice = f"Give --delimiter {option}, or --delimiter ',' if {other!r} is part of the cells"
        if header > 1 and (one_column or set(rows) == {header}):
            raise Invalid(f"its header seems to be split by {other!r}: {_first_line(text)}. {advice}")
        if one_column and 2 * sum(width > 1 for width in rows) > len(rows):
            raise Invalid(
                f"most lines have a {other!r}, but the first ({_first_line(text)}) has none. "
                f"Remove what is above the header. {advice}"
            )


def _widths(text: str, delimiter: str) -> Iterator[int]:
    return (len(cells) for cells in csv.reader(io.StringIO(text, newline=""), delimiter=delimiter) if cells)


def _first_line(text: str) -> str:
    return shown(text.lstrip("\r\n").partition("\n")[0].rstrip("\r"))


def _tab_records(text: str, dialect: Dialect) -> Records:
    """Some programs quote TSV cells as in CSV, and to others a quote is an ordinary character."""
    readings, refusals = [], []
    for quotes in True, False:
        try:
            readings.append(_records(text, dialect._replace(quotes=quotes)))
        except Invalid as error:
            refusals.append(error)
    if not readings:
        raise refusals[0]
    for (place, quoted), (_, plain) in zip(readings[0], readings[-1], strict=False):
        if quoted != plain:
            cell = next(cell for cell in (*plain.values(), *plain) if cell.startswith('"'))
            raise Invalid(
                f"{place}: the cell {shown(cell)} starts with a quote, which TSV files use in two ways. Give "
                "--quotes if they wrap cells, as in files from pandas and spreadsheets, "
                "or --no-quotes to keep them"
            )
    return readings[0]


def _records(text: str, dialect: Dialect) -> Records:
    rows = _rows(text, dialect)
    if dialect.columns is None:
        start, header = next((row for row in rows if not _is_blank(row[1])), (0, []))
        source = f"the header on line {start}"
    else:
        header, source = dialect.columns, "--columns"
    names = _names(header, source)
    width = max(names, default=-1) + 1
    records = []
    for number, cells in rows:
        if not cells or (len(names) > 1 and _is_blank(cells)):
            continue
        unnamed = [cell for at, cell in enumerate(cells) if at not in names]
        if len(cells) < width or not _is_blank(unnamed):
            raise Invalid(
                f"line {number}: its {counted(len(cells), 'cell')} {shown(cells)} do not fit {source}, "
                f"{shown(header)}. Each column needs a name, with nothing above the header; "
                "check the quotes and --delimiter"
            )
        if cells == header and len(names) > 1:
            raise Invalid(f"line {number}: the header {shown(header)} is repeated; remove it")
        records.append((f"line {number}", {name: cells[at] for at, name in names.items()}))
    return records


def _names(header: list[str], source: str) -> dict[int, str]:
    """By position. Only the first column may go without a name, as the index that pandas and R write does."""
    names = {at: name.strip() for at, name in enumerate(header) if at == 0 or name.strip()}
    for name, count in Counter(names.values()).items():
        if count > 1:
            raise Invalid(
                f"{source} has two columns named {shown(name)}. Rename one or, if the file has no header, "
                "give --columns"
            )
        if "\0" in name:
            raise Invalid(f"{source} has zero bytes, in {shown(name)}. If it is UTF-16, give --encoding")
    return names


def _rows(text: str, dialect: Dialect) -> Iterator[Row]:
    lines = io.StringIO(text, newline="").readlines()
    quoting: Final = csv.QUOTE_NONE if dialect.quotes is False else csv.QUOTE_MINIMAL
    reader = csv.reader(lines, delimiter=dialect.delimiter or ",", quoting=quoting, strict=True)
    number = 1
    try:
        for cells in reader:
            yield number, cells
            number = reader.line_num + 1
    except csv.Error as error:
        raise Invalid(
            f"line {number}: a quoted cell is not closed properly ({error}), in {shown(lines[number - 1])}. "
            'Inside quotes, write a quote as "". If quotes are ordinary characters here, give --no-quotes'
        ) from None


def _is_blank(cells: list[str]) -> bool:
    return not any(map(str.strip, cells))
