"""Unpacks a compressed file whole, or refuses it."""

import bz2
import io
import lzma
import re
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path, PurePath
from typing import Protocol

import zstandard

from tallyhouse.errors import Invalid
from tallyhouse.streams import read_standard_input
from tallyhouse.values import shown

STANDARD_INPUT = Path("/dev/stdin")

_ZIP_END, _ZIP_END_BYTES = b"PK\5\6", 22  # the record that closes an archive, before its comment
_CHUNK_BYTES = 8192  # a stream's end copies the rest of its chunk, and a file may have a stream for each line


class Decompressor(Protocol):
    @property
    def eof(self) -> bool: ...
    @property
    def unused_data(self) -> bytes: ...
    def decompress(self, data: bytes, /) -> bytes: ...


_DECOMPRESSORS: dict[str, Callable[[], Decompressor]] = {
    ".gz": lambda: zlib.decompressobj(16 + zlib.MAX_WBITS),
    ".bz2": bz2.BZ2Decompressor,
    ".xz": lzma.LZMADecompressor,
    ".zst": lambda: zstandard.ZstdDecompressor(max_window_size=1 << 31).decompressobj(),
}
_PADDING = {".gz": re.compile(rb"\0*"), ".xz": re.compile(rb"(?:\0\0\0\0)*")}  # allowed after a stream
_DAMAGE = (
    OSError,
    EOFError,
    ValueError,
    RuntimeError,
    zlib.error,
    lzma.LZMAError,
    zipfile.BadZipFile,
    zstandard.ZstdError,
)


def unpacked(path: Path) -> tuple[PurePath, bytes]:
    """The name and content of a file, or of the one that is compressed in it."""
    suffix = path.suffix.lower()
    try:
        data = read_standard_input() if path == STANDARD_INPUT else path.read_bytes()
    except OSError as error:
        raise Invalid(f"cannot read it: {error.strerror}") from None
    try:
        if suffix == ".zip":
            return _only_member(data)
        if suffix in _DECOMPRESSORS:
            return path.with_suffix(""), _all_streams(data, suffix)
    except _DAMAGE as error:
        raise Invalid(f"cannot unpack it as {suffix}: {error}") from None
    return path, data


def _only_member(data: bytes) -> tuple[PurePath, bytes]:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        names = [name for name in archive.namelist() if not name.endswith("/")]
        names = [name for name in names if not name.startswith("__MACOSX/")]
        if len(names) != 1:
            raise ValueError(f"it must hold one file, and has {shown(names)}")
        before = data[: min(member.header_offset for member in archive.infolist())]
        after = data[data.rindex(_ZIP_END) + _ZIP_END_BYTES + len(archive.comment) :]
        if before not in (b"", b"PK\7\x08", b"PK00") or after.strip(b"\0\r\n"):  # less the marks of splitting
            raise ValueError(
                f"it has {len(before) + len(after):,} bytes outside its archive. Zip files cannot be joined "
                "end to end, so submit each by itself"
            )
        return PurePath(names[0]), archive.read(names[0])


def _all_streams(data: bytes, suffix: str) -> bytes:
    """`bz2.decompress` and `lzma.decompress` stop with no error at any bad stream but the first."""
    parts, position = [], 0
    while position < len(data):
        stream, start = _DECOMPRESSORS[suffix](), position
        while not stream.eof:
            chunk = data[position : position + _CHUNK_BYTES]
            if not chunk:
                raise EOFError(f"the stream at byte {start:,} is cut short")
            try:
                parts.append(stream.decompress(chunk))
            except _DAMAGE as error:
                raise ValueError(f"the stream at byte {start:,} is damaged ({error})") from None
            position += len(chunk)
        position -= len(stream.unused_data)
        if suffix in _PADDING and (padding := _PADDING[suffix].match(data, position)):
            position = padding.end()
    return b"".join(parts)
