"""Splits a table's text into rows of cells, by one delimiter."""

import csv
import io
import re
import sys
from collections.abc import Iterable, Iterator
from typing import Any, Final, NamedTuple

from tallyhouse.errors import Invalid
from tallyhouse.values import shown

QUOTED_CELL = r'"[^"]*(?:""[^"]*)*"'


class Row(NamedTuple):
    line: int  # where it starts
    cells: list[str]


def split_rows(text: str, delimiter: str, quotes: bool) -> Iterator[Row]:
    """Every row but the empty ones. In a table of one column, `""` is a row with an empty cell."""
    lines = io.StringIO(text, newline="").readlines()
    reader = csv_reader(lines, delimiter, quotes, is_padded(text, delimiter))
    number, one_column = 1, None
    try:
        for cells in reader:
            if not is_blank(cells):
                one_column = len(cells) == 1 if one_column is None else one_column
                yield Row(number, cells)
            elif one_column and len(cells) == 1 and lines[number - 1].strip():
                yield Row(number, cells)
            number = reader.line_num + 1
    except csv.Error as error:
        raise unclosed_cell(f"line {number}", error, f", in {shown(lines[number - 1])}") from None


def csv_reader(lines: Iterable[str], delimiter: str, quotes: bool, padded: bool = False) -> Any:
    csv.field_size_limit(sys.maxsize)
    quoting: Final = csv.QUOTE_MINIMAL if quotes else csv.QUOTE_NONE
    return csv.reader(lines, delimiter=delimiter, quoting=quoting, skipinitialspace=padded, strict=True)


def unclosed_cell(place: str, error: csv.Error, where: str = "") -> Invalid:
    return Invalid(
        f"{place}: a quoted cell is not closed properly ({error}){where}. "
        'Inside quotes, write a quote as "". If quotes are ordinary characters here, give --no-quotes'
    )


def is_padded(text: str, delimiter: str) -> bool:
    """Whether the space after a delimiter belongs to it, as in `1, "a, b"`, and not to the next cell.

    It does where it comes before a quoted cell or after every delimiter, unless some cell is indented.
    """
    if delimiter.isspace() or f"{delimiter} " not in text:
        return False
    mark = re.escape(delimiter)
    cell_start, cell_end = rf"(?<![^{mark}\r\n])", rf"(?![^{mark}\r\n])"
    bare = re.sub(rf"{cell_start}( ?) *{QUOTED_CELL}{cell_end}", r'\1""', text) if '"' in text else text
    if f"{delimiter} " not in bare or re.search(rf"(?:{mark} |[\r\n]|\A) +[^{mark}\s]", bare):
        return False
    if f'{delimiter} ""' in bare:
        return True
    return f"{delimiter} " in first_line(bare) and not re.search(rf'{mark}[^{mark}\s"]', bare)


def first_line(text: str) -> str:
    line = re.match(r"\s*([^\r\n]*)", text)
    assert line
    return line[1]


def is_blank(cells: list[str]) -> bool:
    return not any(map(str.strip, cells))
