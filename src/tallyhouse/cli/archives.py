"""Unpacks a compressed file whole, or refuses it."""

import bz2
import contextlib
import lzma
import mmap
import os
import re
import shutil
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path, PurePath
from typing import BinaryIO, Protocol, cast

import zstandard

from tallyhouse.errors import Invalid
from tallyhouse.streams import standard_input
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


def unpacked(path: Path) -> tuple[str, BinaryIO]:
    """The extension and the content of a file, or of the one that is compressed in it. The caller closes it.

    What cannot be read twice is copied to a temporary file.
    """
    suffix = path.suffix.lower()
    try:
        with contextlib.ExitStack() as cleanup:
            file = cleanup.enter_context(_opened(path))
            if suffix != ".zip" and suffix not in _DECOMPRESSORS:
                cleanup.pop_all()
                return suffix, file
            with _damage_named(suffix):
                content = _spool()
                if suffix == ".zip":
                    name = _copy_only_member(file, content)
                else:
                    name = path.with_suffix("")
                    content.writelines(_all_streams(file, suffix))
            content.seek(0)
            return name.suffix, content
    except OSError as error:
        raise Invalid(f"cannot read it: {error.strerror}") from None


def _opened(path: Path) -> BinaryIO:
    if path != STANDARD_INPUT and path.is_file():
        return path.open("rb")
    copy = _spool()
    if path == STANDARD_INPUT:
        copy.writelines(standard_input())
    else:
        with path.open("rb") as pipe:
            shutil.copyfileobj(pipe, copy)
    copy.seek(0)
    return copy


def _spool() -> BinaryIO:
    return cast(BinaryIO, tempfile.TemporaryFile())


@contextlib.contextmanager
def _damage_named(suffix: str) -> Iterator[None]:
    try:
        yield
    except _DAMAGE as error:
        raise Invalid(f"cannot unpack it as {suffix}: {error}") from None


def _copy_only_member(file: BinaryIO, content: BinaryIO) -> PurePath:
    with zipfile.ZipFile(file) as archive, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        names = [name for name in archive.namelist() if not name.endswith("/")]
        names = [name for name in names if not name.startswith("__MACOSX/")]
        if len(names) != 1:
            raise ValueError(f"it must hold one file, and has {shown(names)}")
        before = data[: min(member.header_offset for member in archive.infolist())]
        after = data[data.rfind(_ZIP_END) + _ZIP_END_BYTES + len(archive.comment) :]
        if before not in (b"", b"PK\7\x08", b"PK00") or after.strip(b"\0\r\n"):  # less the marks of splitting
            raise ValueError(
                f"it has {len(before) + len(after):,} bytes outside its archive. Zip files cannot be joined "
                "end to end, so submit each by itself"
            )
        with archive.open(names[0]) as member:
            shutil.copyfileobj(member, content)
        return PurePath(names[0])


def _all_streams(file: BinaryIO, suffix: str) -> Iterator[bytes]:
    """`bz2.decompress` and `lzma.decompress` stop with no error at any bad stream but the first."""
    size = file.seek(0, os.SEEK_END)
    start = file.seek(0)
    while start < size:
        stream = _DECOMPRESSORS[suffix]()
        while not stream.eof:
            if not (chunk := file.read(_CHUNK_BYTES)):
                raise EOFError(f"the stream at byte {start:,} is cut short")
            try:
                part = stream.decompress(chunk)
            except _DAMAGE as error:
                raise ValueError(f"the stream at byte {start:,} is damaged ({error})") from None
            yield part
        start = file.seek(-len(stream.unused_data), os.SEEK_CUR)
        while suffix in _PADDING and (padding := _PADDING[suffix].match(file.read(64))) and padding.end():
            start = file.seek(start + padding.end())
        file.seek(start)
