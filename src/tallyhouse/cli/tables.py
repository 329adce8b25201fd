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

from tallyhouse.cli import stray_rows
from tallyhouse.cli.headers import ROWS_WEIGHED, check_header, is_header, is_number, is_usual_name
from tallyhouse.cli.records import Record
from tallyhouse.cli.rows import QUOTED_CELL, Row, first_line, is_blank, split_rows
from tallyhouse.errors import Invalid
from tallyhouse.text import counted
from tallyhouse.values import shown

_DELIMITERS = {",": "','", "\t": "tab", ";": "';'", "|": "'|'"}  # and how each is given as an option
_DECLARATION = re.compile(r'sep=([^"\r\n])(?=[\r\n])')  # a first line that spreadsheets write and obey
_UNWRITTEN = re.compile(r"\0(?:\0{7}|\0*\s*\Z)")  # a run of zero bytes, or any at the end
_UNCLOSED_CELL = QUOTED_CELL.removesuffix('"')
_PHRASE = re.compile(r"[^\W\d] +\w+\Z")  # its end, where a sentence could go on after a comma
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
    delimiter: str
    quotes: bool | None  # None if the text has not shown it


def table_records(text: str, dialect: Dialect, hints: Hints) -> list[Record]:
    """Each row as a dict by the columns' names. Cells stay text, as only the handler knows their types."""
    reading, _ = read_table(text, dialect, hints)
    return _records(
        reading.rows if dialect.columns and not dialect.header else reading.rows[1:], reading.names
    )


def read_table(text: str, dialect: Dialect, hints: Hints, is_whole: bool = True) -> tuple[Reading, Dialect]:
    """And its dialect, with what the text has shown of it."""
    if "\0" in first_line(text).strip("\0"):
        raise Invalid(
            f"its first line has zero bytes, in {shown(first_line(text))}. If it is UTF-16, give --encoding"
        )
    check_no_zeros(text)
    if declared := _DECLARATION.match(text):
        text, dialect = text[declared.end() :], dialect._replace(delimiter=dialect.delimiter or declared[1])
    if dialect.delimiter is None:
        reading = _only_reading(text, dialect, hints)
    else:
        reading = _reading(text, dialect.delimiter, dialect, hints)
    if rows := reading.rows:
        names = list(reading.names.values())
        is_named = {field.casefold() for field in hints.fields} & {name.casefold() for name in names}
        if not (dialect.columns or dialect.header or is_named):
            check_header(rows)
        _check_names(reading.names)
        _check_rows(rows, names, dialect)
        if is_whole:
            stray_rows.check_no_totals(rows if dialect.columns and not dialect.header else rows[1:])
    return reading, dialect._replace(delimiter=reading.delimiter, quotes=reading.quotes)


def further_records(body: list[Row], head: Reading, dialect: Dialect) -> list[Record]:
    """Of any rows of a table with several columns, whose first have been read."""
    rows = _fitted(head.rows[:1] + body, head.delimiter, dialect).rows
    _check_not_repeated(rows[0], body, list(head.names.values()), dialect)
    if not (dialect.header or dialect.columns):
        stray_rows.check_no_second_file(rows)
    return _records(body, head.names)


def _records(body: list[Row], names: dict[int, str]) -> list[Record]:
    return [Record(f"line {line}", {name: cells[at] for at, name in names.items()}) for line, cells in body]


def has_delimiter(text: str) -> bool:
    """Whether the first line may be a row of several cells."""
    return any(delimiter in first_line(text) for delimiter in _DELIMITERS)


def check_no_zeros(text: str, first: int = 1) -> None:
    """A download or a copy that was cut short leaves zeros where the rest was to go."""
    if zeros := _UNWRITTEN.search(text):
        line = text.count("\n", 0, zeros.start()) + first
        raise Invalid(
            f"line {line}: it has zero bytes in place of text, so it was cut short or damaged. Copy it again"
        )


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
        return _fitted(list(split_rows(text, delimiter, dialect.quotes is not False)), delimiter, dialect)
    readings, refusals = {}, []
    for quotes in True, False:
        try:
            readings[quotes] = _fitted(list(split_rows(text, delimiter, quotes)), delimiter, dialect)
        except Invalid as error:
            refusals.append(error)
    if True not in readings:
        if False not in readings or _may_be_damaged(readings[False].rows):
            raise refusals[0]
        return readings[False]._replace(quotes=False)
    if False in readings and readings[True] != readings[False]:
        _check_quotes_wrap_cells(readings[False].rows, hints)
        return readings[True]._replace(quotes=True)
    return readings[True]._replace(quotes=None if False in readings else True)


def _may_be_damaged(unquoted: list[Row]) -> bool:
    """Whether quotes that fail to wrap the cells may have been meant to, as in a file that is cut short."""
    opened = [(line, cell) for line, cells in unquoted for cell in cells if cell.startswith('"')]
    wrapped = [cell for _, cell in opened if re.fullmatch(QUOTED_CELL, cell)]
    unclosed = [line for line, cell in opened if re.fullmatch(_UNCLOSED_CELL, cell)]
    is_cut = unquoted[-1].line in unclosed or len(unquoted[0].cells) == 1
    return (
        any('""' in cell[1:-1] for cell in wrapped)
        or all(re.fullmatch(QUOTED_CELL, cell) for cell in unquoted[0].cells)
        or (is_cut and len(wrapped) + len(unclosed) == len(opened))
    )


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


def _fitted(rows: list[Row], delimiter: str, dialect: Dialect) -> Reading:
    """Only the first column may go without a name, as the index that pandas and R write does."""
    if not rows:
        return Reading([], {}, delimiter, dialect.quotes)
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
    if delimiter != "\t":
        _check_ends(rows if dialect.columns else rows[1:], len(header), delimiter)
    return Reading(rows, names, delimiter, dialect.quotes)


def _check_ends(body: list[Row], width: int, delimiter: str) -> None:
    """A delimiter that ends a row and not the header is dropped, so it must not be a cell's own text."""
    longer = [row for row in body if len(row.cells) > width]
    for line, cells in longer:
        last = cells[width - 1]
        if width == 1 and not is_number(last):
            advice = "If the file is one column with no quotes, give --delimiter tab. Otherwise"
        elif len(longer) < len(body) and len(cells) == width + 1 and _PHRASE.search(last):
            advice = "If it is,"
        else:
            continue
        raise Invalid(
            f"line {line}: the {delimiter!r} after {shown(last)} may be part of that cell. {advice} put the "
            f"cell in quotes, or else remove the {delimiter!r}"
        )


def _check_names(names: dict[int, str]) -> None:
    for name, count in Counter(names.values()).items():
        if count > 1:
            raise Invalid(
                f"it has two columns named {shown(name)}. Rename one or, if the file has no header, "
                "give --columns"
            )


def _check_rows(rows: list[Row], names: list[str], dialect: Dialect) -> None:
    """Every row but the header must be a record. With --header, only what is plainly none is refused."""
    stray_rows.check_no_rule(rows, dialect.header or bool(dialect.columns))
    has_header = dialect.header or not dialect.columns
    body = rows[1:] if has_header else rows
    if len(names) > 1:
        _check_not_repeated(rows[0], body, names, dialect)
    elif not dialect.header:  # a list of words may have its column's name
        stray_rows.check_not_repeated(names, body if has_header else body[:1], dialect.header)
    if has_header and not dialect.header:
        stray_rows.check_one_header_row(rows)
        stray_rows.check_no_second_file(rows)


def _check_not_repeated(first: Row, body: list[Row], names: list[str], dialect: Dialect) -> None:
    stray_rows.check_not_repeated(names, body, dialect.header)
    if dialect.columns and dialect.header:
        stray_rows.check_not_repeated(first.cells, body, dialect.header)
