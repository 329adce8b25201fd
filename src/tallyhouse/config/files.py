"""Reads files as people save them, and writes files that a crash cannot leave half done."""

import codecs
import os
import re
import tomllib
import unicodedata
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w

from tallyhouse.errors import Invalid

T = TypeVar("T")


def read_text(path: Path) -> str:
    """A file of settings, with plain line ends."""
    if "\n" in str(path).strip():
        raise Invalid("a file's text was given in place of its path; save it, and give the path of that file")
    try:
        text = decode_text(path.read_bytes())
    except OSError as error:
        raise Invalid(f"cannot read {path}: {error.strerror}") from None
    except Invalid as error:
        raise Invalid(f"{path}: {error}") from None
    return text.replace("\r\n", "\n").replace("\r", "\n")


def decode_text(raw: bytes | bytearray, encoding: str | None = None) -> str:
    """Text, less any byte-order mark. By default it is UTF-8, or UTF-16 where such a mark says so."""
    marked_wide = raw.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    encoding = encoding or ("UTF-16" if marked_wide else "UTF-8")
    try:
        return raw.decode(encoding).removeprefix("\ufeff")
    except LookupError:
        raise Invalid(f"there is no text encoding named {encoding!r}") from None
    except UnicodeDecodeError as error:
        line = raw[: error.start].decode(encoding, "replace").count("\n") + 1
        found = bytes(raw[error.start : error.end])
        raise Invalid(f"line {line} is not {encoding} text: it has {found!r} at byte {error.start}") from None


def read_toml(path: Path, kind: type[T]) -> T:
    text = read_text(path)
    try:
        return msgspec.convert(parse_toml(text), kind)
    except (Invalid, msgspec.ValidationError) as error:
        raise Invalid(f"{path}: {str(error).replace('`$.', '`')}") from None


def parse_toml(text: str) -> dict[str, Any]:
    """An error names the character at fault, which may be invisible, but not its line: that may be secret."""
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        place = re.search(r"line (\d+), column (\d+)", str(error))
        found = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1] if place else ""
        name = unicodedata.name(found, "").lower() if found else ""
        raise Invalid(f"{error}: found {found!r} ({name})" if name else str(error)) from None


def write_toml(path: Path, value: msgspec.Struct) -> None:
    write_file(path, tomli_w.dumps(msgspec.to_builtins(value), multiline_strings=True))


def write_file(path: Path, content: str | bytes) -> None:
    """Replace a file durably and all at once. Only its owner may read it."""
    draft = path.with_name(f".{path.name}.new")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content.encode() if isinstance(content, str) else content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
