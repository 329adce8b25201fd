"""Reads CSV and TSV text into records.

A delimiter fits if it splits the header, and every row into as many cells. A file that one delimiter fits is
read. A file that has no such reading, or two, is refused with the option that settles the matter.
"""

import re
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from tallyhouse.cli.headers import ROWS_WEIGHED, check_header, is_header, is_number, is_usual_name
from tallyhouse.cli.records import Record
from tallyhouse.cli.rows import QUOTED_CELL, Row, first_line, is_blank, split_rows
from tallyhouse.errors import Invalid
from tallyhouse.text import counted
from tallyhouse.values import shown

_DELIMITERS = {",": "','", "\t": "tab", ";": "';'", "|": "'|'"}  # and how each is given as an option
_DECLARATION = re.compile(r'sep=([^"\r\n])(?=[\r\n])')  # a first line that spreadsheets write and obey
_TOTAL = re.compile(r"(grand |sub)?totals?:?|sum|summe|gesamt", re.IGNORECASE)
# One column of numbers with decimal commas, such as `mass, kg` above `3,5`.
_DECIMAL_COLUMN = re.compile(r'[^,"\r\n]+, [^,"\r\n]+(?:[\r\n]+-?\d+,\d+)+\s*')
_SAMPLE_CHARS = 1 << 20


class Dialect(NamedTuple):
    """What the user has said about a table. None stands for what they have not."""

    delimiter: str | None = None
    quotes: bool | None = None
    columns: list[str] | None = None  # the names, for a file that has no header
    header: bool = False  # the first row is the header, whatever it looks like


class Hints(NamedTuple):
    """What else is known about it."""

    usual_delimiter: str = ","  # for its extension
    is_utf16: bool = False  # as a spreadsheet saves text with tabs
    fields: Collection[str] = ()  # that other options name


class Reading(NamedTuple):
    rows: list[Row]  # the header too
    names: dict[int, str]  # by position


def table_records(text: str, dialect: Dialect, hints: Hints) -> list[Record]:
    """Each row as a dict by the columns' names. Cells stay text, as only the handler knows their types."""
    if declared := _DECLARATION.match(text):
        text, dialect = text[declared.end() :], dialect._replace(delimiter=dialect.delimiter or declared[1])
    if dialect.delimiter is None:
        rows, names = _only_reading(text, dialect, hints)
    else:
        rows, names = _reading(text, dialect.delimiter, dialect, hints)
    if rows and not (dialect.columns or dialect.header or set(hints.fields) & set(names.values())):
        check_header(rows)
    body = rows if dialect.columns and not dialect.header else rows[1:]
    _check_names(names, body)
    _check_no_totals(body)
    return [Record(f"line {line}", {name: cells[at] for at, name in names.items()}) for line, cells in body]


def has_delimiter(text: str) -> bool:
    """Whether the first line may be a row of several cells."""
    return any(delimiter in first_line(text) for delimiter in _DELIMITERS)


def _only_reading(text: str, dialect: Dialect, hints: Hints) -> Reading:
    usual = hints.usual_delimiter
    splitting = [each for each in dict.fromkeys([usual, *_DELIMITERS]) if _splits_first_row(text, each)]
    splitting = [each for each in splitting if each == usual or not _is_only_in_first_row(text, each)]
    if not splitting or len(dialect.columns or "") == 1:
        if dialect.columns is None:
            _check_one_column(text, usual)
        return _reading(text, usual, dialect, hints)
    fitting, refusals = {}, []
    for delimiter in splitting:
        try:
            fitting[delimiter] = _reading(text, delimiter, dialect, hints)
        except Invalid as error:
            refusals.append(error)
        if delimiter == usual == "\t":
            break  # a tab in the first row of a TSV file is no part of a name
    if not fitting:
        raise refusals[0]
    rivals = list(fitting)
    if usual not in splitting and rivals == [","] and ", " in first_line(text):
        rivals.append(usual)  # it may be one column of phrases
    elif rivals == [","] and _DECIMAL_COLUMN.fullmatch(text):
        rivals.append(";")
    if len(rivals) > 1:
        options = " or ".join(f"--delimiter {_DELIMITERS[delimiter]}" for delimiter in rivals)
        raise Invalid(
            f"it can be split in more than one way, from {shown(first_line(text))} on. Give {options}"
        )
    return fitting[rivals[0]]


def _splits_first_row(text: str, delimiter: str) -> bool:
    """A cell after the first must have text, so that a line that merely ends in a semicolon is not split."""
    return any(not is_blank(cells[1:]) for cells in _sample(text, delimiter, 1))


def _is_only_in_first_row(text: str, delimiter: str) -> bool:
    """It is then part of a name, as in `notes; all` above one column."""
    rows = _sample(text, delimiter, ROWS_WEIGHED)[1:]
    return bool(rows) and all(len(cells) == 1 for cells in rows)


def _sample(text: str, delimiter: str, count: int) -> list[list[str]]:
    """The first rows, with quotes taken as text if they cannot be wrapping cells."""
    if delimiter not in text:
        return []
    with suppress(Invalid):
        return [row.cells for row in islice(split_rows(text[:_SAMPLE_CHARS], delimiter, True), count)]
    unwrapped = re.sub(QUOTED_CELL, "text", text[:_SAMPLE_CHARS])
    return [row.cells for row in islice(split_rows(unwrapped, delimiter, False), count)]


def _check_one_column(text: str, usual: str) -> None:
    """Refuse a title above a table with another delimiter, which would pass for the name of one column."""
    name = first_line(text).strip()
    is_no_title = name.islower() and is_usual_name(name)
    for delimiter, option in _DELIMITERS.items():
        rows = _sample(text, delimiter, ROWS_WEIGHED)[1:]
        split = [cells for cells in rows if not is_blank(cells[1:])]
        may_be_text = delimiter == "," or (is_no_title and all(row[1].startswith(" ") for row in split))
        is_table = 2 * len(split) > len(rows) and (not may_be_text or is_header(split[0], split[1:]))
        if is_table and delimiter != usual:
            raise Invalid(
                f"most lines have a {delimiter!r}, but the first ({shown(first_line(text))}) has none. "
                f"Remove what is above the header, or give --delimiter {_DELIMITERS[usual]} if it is one "
                f"column and {option} is part of the cells"
            )


def _reading(text: str, delimiter: str, dialect: Dialect, hints: Hints) -> Reading:
    """Some programs quote TSV cells as in CSV, and to others a quote is an ordinary character."""
    if dialect.quotes is not None or delimiter != "\t" or '"' not in text:
        return _fitted(list(split_rows(text, delimiter, dialect.quotes is not False)), dialect)
    readings, refusals = [], []
    for quotes in True, False:
        try:
            readings.append(_fitted(list(split_rows(text, delimiter, quotes)), dialect))
        except Invalid as error:
            refusals.append(error)
    if not readings:
        raise refusals[0]
    if readings[0] != readings[-1]:
        _check_quotes_wrap_cells(readings[-1].rows, hints)
    return readings[0]


def _check_quotes_wrap_cells(unquoted: list[Row], hints: Hints) -> None:
    """They do where they are doubled inside a cell, wrap the whole header, or are where Excel puts them."""
    opened = [(line, cell) for line, cells in unquoted for cell in cells if cell.startswith('"')]
    insides = [cell[1:-1] for _, cell in opened]
    if all(re.fullmatch(QUOTED_CELL, cell) for _, cell in opened) and (
        any('""' in inside for inside in insides)
        or (len(unquoted[0].cells) > 1 and all(cell.startswith('"') for cell in unquoted[0].cells))
        or (hints.is_utf16 and all("," in inside or ";" in inside for inside in insides))
    ):
        return
    line, cell = opened[0]
    raise Invalid(
        f"line {line}: the cell {shown(cell)} starts with a quote, which TSV files use in two ways. Give "
        "--quotes if they wrap cells, as in files from pandas and spreadsheets, or --no-quotes to keep them"
    )


def _fitted(rows: list[Row], dialect: Dialect) -> Reading:
    """Only the first column may go without a name, as the index that pandas and R write does."""
    if not rows:
        return Reading([], {})
    header = dialect.columns or rows[0].cells
    names = {at: name.strip() for at, name in enumerate(header) if at == 0 or name.strip()}
    width = max(names) + 1
    for line, cells in rows:
        if len(cells) == len(names) == width:
            continue
        if len(cells) < width or not is_blank([cell for at, cell in enumerate(cells) if at not in names]):
            source = "--columns" if dialect.columns else f"the header on line {rows[0].line}"
            raise Invalid(
                f"line {line}: its {counted(len(cells), 'cell')} {shown(cells)} do not fit {source}, "
                f"{shown(header)}. Each column needs a name, with nothing above the header; "
                "check the quotes and --delimiter, or give --columns if there is no header"
            )
    if any("\0" in name for name in header):
        raise Invalid(f"its header has zero bytes, in {shown(header)}. If it is UTF-16, give --encoding")
    return Reading(rows, names)


def _check_names(names: dict[int, str], body: list[Row]) -> None:
    for name, count in Counter(names.values()).items():
        if count > 1:
            raise Invalid(
                f"it has two columns named {shown(name)}. Rename one or, if the file has no header, "
                "give --columns"
            )
    if len(names) > 1:
        last = max(names)
        for line, cells in body:
            if names[last] in cells[last] and all(cells[at].strip() == name for at, name in names.items()):
                raise Invalid(f"line {line}: the header {shown(cells)} is repeated; remove it")


def _check_no_totals(body: list[Row]) -> None:
    if len(body) < 2:
        return
    line, cells = body[-1]
    label, *figures = [cell.strip() for cell in cells if cell.strip()] or [""]
    if _TOTAL.fullmatch(label) and figures and all(map(is_number, figures)):
        raise Invalid(
            f"line {line}: {shown(cells)} seems to be a row of totals. Remove it or, if it is a record, "
            "move it up from the last line"
        )
