"""Reads a large file of JSON Lines, or a large table, a piece at a time.

A piece gives its records with every check that a small file gets. It can also be skimmed, ten times faster,
for its syntax and its keys, so that a damaged file is still refused before any of it is sent.
"""

import codecs
import contextlib
import csv
import functools
import io
import itertools
import re
from collections.abc import Generator, Iterator
from operator import attrgetter, itemgetter
from typing import Any, BinaryIO, Protocol

import msgspec

from tallyhouse import limits
from tallyhouse.cli import stray_rows
from tallyhouse.cli.formats import END_OF_FILE, Layout, check_options, hints_for, named_format
from tallyhouse.cli.json_files import each_value, json_records, json_values
from tallyhouse.cli.records import Record
from tallyhouse.cli.rows import Row, csv_reader, is_blank, is_padded, unclosed_cell
from tallyhouse.cli.tables import Dialect, Reading, check_no_zeros, further_records, read_table
from tallyhouse.cli.unchanging import Unchanging
from tallyhouse.errors import Invalid

PIECE_CHARS = 1 << 18
HEAD_RECORDS = 200  # that must be in a file's first pieces, for those to show how it is laid out
HEAD_CHARS = 32 << 20

_LINE_END = re.compile(r"\r\n|\r|\n")


class NeedsWholeFile(Exception):
    """Its layout shows only in the whole of it."""


class Piece(Protocol):
    def records(self) -> list[Record]: ...

    def some(self, lines: slice) -> list[Record]:
        """A sample of its records, whose places are not right."""

    def skim(self, key_field: str | None, input_field: str | None) -> list[str] | int | None:
        """Its keys, or with no key field its count of records. None if only `records` can tell."""


class LargeFile:
    def __init__(self, file: BinaryIO, suffix: str, layout: Layout) -> None:
        """Raises NeedsWholeFile for other formats, as may `pieces`."""
        self._file, self._layout = io.BufferedReader(Unchanging(file)), layout
        self._is_utf16 = self._file.read(2) in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)
        self._named = named_format(suffix)
        if (layout.format or self._named) == "parquet" or layout.records_path is not None:
            raise NeedsWholeFile
        with contextlib.closing(self._texts()) as texts:
            head, lines = [], 0
            for text in texts:
                head.append(text)
                lines += text.count("\n")
                if lines >= HEAD_RECORDS or sum(map(len, head)) >= HEAD_CHARS:
                    break
        self._head = "".join(head)
        is_json = self._head.lstrip().startswith(("{", "["))
        self.format = layout.format or self._named or ("jsonl" if is_json else "csv")
        try:
            check_options(self.format, layout)
            self._table = self._first_rows() if self.format in ("csv", "tsv") else None
            if not self._table:
                self._check_lines()
        except Invalid:
            raise NeedsWholeFile from None  # whose error is the one to give

    def _check_lines(self) -> None:
        spans = [each.last_line - each.first_line for each in json_values(self._head)]
        if len(spans) < 2 or any(spans):
            raise NeedsWholeFile
        if self._layout.format != "jsonl":
            json_records(self._head, self.format == "json", is_lines=self._named == self.format == "jsonl")

    def _first_rows(self) -> tuple[Reading, Dialect]:
        head = self._head
        while head.count('"') % 2 and (end := head.rfind("\n", 0, head.rindex('"'))) > len(head) // 2:
            head = head[: end + 1]  # since it may end within a cell
        hints = hints_for(self.format, self._named, self._is_utf16, self._layout)
        reading, dialect = read_table(head, self._layout.dialect, hints, is_whole=False)
        is_doubtful = len(reading.names) < 2 and not (self._named or self._layout.format)
        if head.startswith("sep=") or len(reading.rows) < 3 or is_doubtful:
            raise NeedsWholeFile
        return reading, dialect

    def pieces(self) -> Iterator[Piece]:
        return self._table_pieces(*self._table) if self._table else self._json_pieces()

    def _texts(self) -> Generator[str, None, None]:
        """Whole lines."""
        encoding = self._layout.encoding or ("UTF-16" if self._is_utf16 else "UTF-8")
        self._file.seek(0)
        try:
            reader = io.TextIOWrapper(self._file, encoding, newline="")
        except LookupError:
            raise Invalid(f"there is no text encoding named {encoding!r}") from None
        try:
            text = (reader.read(PIECE_CHARS) + reader.readline()).removeprefix("\ufeff")
            while text:
                after = reader.read(PIECE_CHARS) + reader.readline()
                yield text if after else text.removesuffix(END_OF_FILE)
                text = after
        except UnicodeError:
            raise NeedsWholeFile from None
        finally:
            if not reader.closed:
                reader.detach()

    def _json_pieces(self) -> Iterator[Piece]:
        line = 1
        for text in self._texts():
            yield _Lines(text, line)
            line += text.count("\n")

    def _table_pieces(self, reading: Reading, dialect: Dialect) -> Iterator[Piece]:
        delimiter, first_line, texts = str(dialect.delimiter), 1, self._texts()
        padded_cell = re.compile(rf'{re.escape(delimiter)} +"[^"{re.escape(delimiter)}\r\n]')

        def lines(text: str) -> list[str]:
            nonlocal first_line
            is_undecided = dialect.quotes is None and delimiter == "\t" and '"' in text
            if is_undecided or padded_cell.search(text):
                raise NeedsWholeFile
            if "\0" in text:
                check_no_zeros(text, first_line)
            found = io.StringIO(text, newline="").readlines()
            first_line += len(found)
            return found

        if is_padded(self._head, delimiter) or len(reading.names) < 2:
            raise NeedsWholeFile
        reader = csv_reader(
            itertools.chain.from_iterable(map(lines, texts)), delimiter, dialect.quotes is not False
        )
        count = max(2, len(reading.rows) * PIECE_CHARS // len(self._head))
        has_header, last = dialect.header or not dialect.columns, list[Row]()
        while True:
            line = reader.line_num + 1
            try:
                cells = list(itertools.islice(reader, count))
            except csv.Error as error:
                raise unclosed_cell(f"near line {reader.line_num}", error) from None
            if not cells:
                return stray_rows.check_no_totals(reading.rows[:1] + last[-1:])
            piece = _Rows(cells, line, reading, dialect, reading.rows[0].line if has_header else 0)
            filled = (Row(reader.line_num - n, row) for n, row in enumerate(cells[::-1]) if not is_blank(row))
            last = list(itertools.islice(filled, 1)) or last
            yield piece


class _Lines:
    def __init__(self, text: str, line: int) -> None:
        self._text, self._line = text, line

    def records(self) -> list[Record]:
        return each_value(self._text, self._line)

    def some(self, lines: slice) -> list[Record]:
        return each_value("\n".join(self._filled()[lines]))

    def _filled(self) -> list[str]:
        return [line for line in self._text.split("\n") if line.strip(" \t\r")]

    def skim(self, key_field: str | None, input_field: str | None) -> list[str] | int | None:
        if len(self._text) > 2 * PIECE_CHARS and _most_encoded_bytes(self._text) > limits.INPUT_BYTES:
            return None
        try:
            found = list(map(_decoder(key_field, input_field).decode, self._filled()))
        except (msgspec.DecodeError, RecursionError):
            return None
        return len(found) if key_field is None else list(map(str, map(attrgetter("key"), found)))


def _most_encoded_bytes(text: str) -> int:
    """A number can take nine bytes, however short it is in JSON."""
    return len(text.encode()) + 9 * (text.count(",") + 1)


@functools.cache
def _decoder(key_field: str | None, input_field: str | None) -> msgspec.json.Decoder[Any]:
    fields: list[tuple[str, Any]] = [("key", str | int)] * bool(key_field)
    fields += [("input", msgspec.Raw)] * (input_field not in (None, key_field))
    names = {"key": key_field or "key", "input": input_field or "input"}
    return msgspec.json.Decoder(
        msgspec.defstruct("Line", fields, rename=names, gc=False) if fields else msgspec.Raw
    )


class _Rows:
    def __init__(
        self, cells: list[list[str]], line: int, head: Reading, dialect: Dialect, header_line: int
    ) -> None:
        self._cells, self._line, self._head = cells, line, head
        self._dialect, self._header_line = dialect, header_line

    def records(self) -> list[Record]:
        rows, line = [], self._line
        for cells in self._cells:
            if line > self._header_line and not is_blank(cells):
                rows.append(Row(line, cells))
            line += 1 + len(_LINE_END.findall(",".join(cells)))
        return further_records(rows, self._head, self._dialect)

    def some(self, lines: slice) -> list[Record]:
        rows = [Row(self._line, cells) for cells in list(filter(None, self._cells))[lines]]
        return further_records(rows, self._head, self._dialect)

    def skim(self, key_field: str | None, input_field: str | None) -> list[str] | int | None:
        """A header that comes again begins as the first did, or with a byte-order mark."""
        names, rows = self._head.names, list(filter(None, self._cells))
        places = [at for at, name in names.items() if key_field and name.casefold() == key_field.casefold()]
        if (
            self._line <= self._header_line
            or set(map(len, rows)) != {len(names)}
            or len(places) != bool(key_field)
        ):
            return None
        firsts = set(map(str.strip, map(itemgetter(0), rows)))
        if not firsts.isdisjoint(["", *names.values()]) or "\ufeff" in "".join(firsts):
            return None
        return list(map(itemgetter(places[0]), rows)) if places else len(rows)
