"""Reads a large file of JSON Lines, or a large table, a piece at a time.

A piece gives its records with every check that a small file gets.
"""

import codecs
import contextlib
import csv
import io
import itertools
import re
from collections.abc import Generator, Iterator
from typing import BinaryIO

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

    def pieces(self) -> Iterator[list[Record]]:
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

    def _json_pieces(self) -> Iterator[list[Record]]:
        line = 1
        for text in self._texts():
            yield each_value(text, line)
            line += text.count("\n")

    def _table_pieces(self, reading: Reading, dialect: Dialect) -> Iterator[list[Record]]:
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
                return stray_rows.check_no_totals(reading.rows[:1] + last)
            rows = _rows(cells, line, reading.rows[0].line if has_header else 0)
            last = rows[-1:] or last
            yield further_records(rows, reading, dialect)


def _rows(cells: list[list[str]], line: int, header_line: int) -> list[Row]:
    """Those below the header that are not blank. The first of `cells` is on that line."""
    rows = []
    for each in cells:
        if line > header_line and not is_blank(each):
            rows.append(Row(line, each))
        line += 1 + len(_LINE_END.findall(",".join(each)))
    return rows
