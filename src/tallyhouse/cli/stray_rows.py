"""Refuses a table that has, among its records, a row that is not one."""

import re
from collections.abc import Sequence
from itertools import islice

from tallyhouse.cli.headers import ENOUGH, ROWS_WEIGHED, is_name, is_number, weight
from tallyhouse.cli.rows import Row
from tallyhouse.errors import Invalid
from tallyhouse.values import shown

SUSPECTS_WEIGHED = 20

_BYTE_ORDER_MARK = "\ufeff"
_TOTAL = re.compile(r"(grand |sub)?totals?:?|sum|summe|gesamt", re.IGNORECASE)
_RULE = re.compile(r"[\s:+=-]*")
_MISSING = re.compile(r"[-?.]*|#?n/?a|nan|null|none|-?inf", re.IGNORECASE)
_UNLESS_A_RECORD = "Remove it, or give --header if it is a record"


def check_no_rule(rows: Sequence[Row], is_stated: bool) -> None:
    """The line under the header of a Markdown table, or of one that a database's shell prints.

    Where the header `is_stated`, a rule in only one cell is that cell's text.
    """
    for line, cells in rows[1:2]:
        is_framed = len(cells) > 2 and not cells[0] and not cells[-1]
        is_rule = _RULE.fullmatch(text := " ".join(cells)) and re.search(
            "-" if is_framed else "[-=:]{3}", text
        )
        is_plain = is_framed or len(text.split()) > 1
        if is_rule and (is_plain or not is_stated):
            advice = "Remove it, or save the table as CSV" if is_plain else _UNLESS_A_RECORD
            raise Invalid(f"line {line}: {shown(cells)} is a rule under the header, as in Markdown. {advice}")


def check_not_repeated(header: list[str], body: Sequence[Row], is_stated: bool) -> None:
    """In any order or case, as the header of a second file may be.

    A record too can have the names in another order, as a ranking does. Where the header `is_stated`, such a
    row is refused only if the other rows show it to be no record.
    """
    names = _as_names(header)
    longest, unordered = max(map(len, names), default=0), sorted(names)
    weighed = set[tuple[str, ...]]()
    for row in body:
        if len(row.cells[-1].strip()) > longest + 3 or not names or sorted(_as_names(row.cells)) != unordered:
            continue
        is_plain = _as_names(row.cells) == names
        if not is_plain and len(weighed) < SUSPECTS_WEIGHED and tuple(row.cells) not in weighed:
            weighed.add(tuple(row.cells))
            is_plain = _is_unlike(row, body)
        if is_plain or not is_stated:
            advice = "Remove it" if is_plain and len(names) > 1 else _UNLESS_A_RECORD
            raise Invalid(f"line {row.line}: the header {shown(row.cells)} is repeated. {advice}")


def _is_unlike(suspect: Row, body: Sequence[Row]) -> bool:
    """Whether the other rows show that it holds names."""
    others = [row.cells for row in body[:ROWS_WEIGHED] if row is not suspect]
    return len(others) > 1 and weight(suspect.cells, others) > ENOUGH


def check_no_second_file(rows: Sequence[Row]) -> None:
    """Its start shows by a byte-order mark, or by a row of names of which some are the header's."""
    header, *body = rows
    for line, cells in body:
        if cells[0].startswith(_BYTE_ORDER_MARK):
            raise Invalid(
                f"line {line}: {shown(cells)} starts with a byte-order mark, so another file seems to begin "
                "there. Submit each file by itself, or give --header if the mark is part of the cell"
            )
    names = set(_as_names(header.cells))
    suspects = (row for row in body if any(cell.casefold() in names for cell in row.cells))
    for suspect in islice((row for row in suspects if all(map(is_name, row.cells))), SUSPECTS_WEIGHED):
        if _is_unlike(suspect, body):
            raise Invalid(
                f"line {suspect.line}: {shown(suspect.cells)} seems to be the header of another table. "
                + _UNLESS_A_RECORD
            )


def _as_names(cells: list[str]) -> list[str]:
    """A byte-order mark before a quoted cell leaves its quotes in."""
    return list(filter(None, (cell.strip().strip(_BYTE_ORDER_MARK + '"').casefold() for cell in cells)))


def check_one_header_row(rows: Sequence[Row]) -> None:
    """Refuse units below the names, and the further rows that pandas writes for columns with levels."""
    if len(rows) < 3 or len(rows[0].cells) < 2:
        return
    header, second, *below = ([cell.strip() for cell in row.cells] for row in rows[:ROWS_WEIGHED])
    words = [at for at, cell in enumerate(second) if not _MISSING.fullmatch(cell)]
    if not words and "".join(second).strip("-"):  # dashes alone say that no column has a unit
        return
    above_numbers = [_has_only_numbers(below, at) and not is_number(second[at]) for at in words]
    lacks_index = not second[0] and all(row[0] for row in below)
    names_index = len(header) > 2 and is_name(below[0][0]) and not any(below[0][1:])
    if (
        all(above_numbers)
        or (lacks_index and any(above_numbers) and all(is_name(second[at]) for at in words))
        or (not header[0] and (lacks_index or (names_index and is_name(second[0]) and any(above_numbers))))
    ):
        raise Invalid(
            f"line {rows[1].line}, {shown(rows[1].cells)}, seems to give the columns' units, or to be a "
            "second row of the header. Leave one row of names, or give --header if the records start there"
        )


def _has_only_numbers(rows: list[list[str]], at: int) -> bool:
    column = [row[at] for row in rows if at < len(row) and not _MISSING.fullmatch(row[at])]
    return bool(column) and all(map(is_number, column))


def check_no_totals(body: Sequence[Row]) -> None:
    if len(body) < 2:
        return
    line, cells = body[-1]
    label, *figures = [cell.strip() for cell in cells if cell.strip()] or [""]
    if _TOTAL.fullmatch(label) and figures and all(map(is_number, figures)):
        raise Invalid(
            f"line {line}: {shown(cells)} seems to be a row of totals. Remove it or, if it is a record, "
            "move it up from the last line"
        )
