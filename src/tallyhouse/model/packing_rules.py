"""The definition of _packing.c, which describes the layout. Tests hold the C to it.

Bits are kept as text, lowest first, so a number's digits are reversed on the way in and out.
"""

import io
import struct

SERIAL_BITS = 20  # as in seal.py
WRAP = 1 << 32
ROW = struct.Struct("<IIQ")  # two numbers and a worker's id
HEAD = struct.Struct("<II")  # the counts of rows and groups
GROUP = struct.Struct("<QB")  # its lowest id, and the width in bits of each id's distance from that


def pack(rows: bytes) -> bytes:
    table = list(ROW.iter_unpack(rows))
    members: dict[int, list[int]] = {}
    for _, _, worker in table:
        members.setdefault(worker >> SERIAL_BITS, []).append(worker)
    indexes = {prefix: index for index, prefix in enumerate(members)}
    groups = [(min(ids), (max(ids) - min(ids)).bit_length()) for ids in members.values()]
    bits = io.StringIO()
    last_first = last_second = last_index = 0
    for first, second, worker in table:
        index = indexes[worker >> SERIAL_BITS]
        _put_step(bits, first - last_first)
        _put_step(bits, second - last_second - 1)
        _put(bits, index != last_index, 1)
        if index != last_index:
            _put(bits, index, (len(groups) - 1).bit_length())
        lowest, width = groups[index]
        _put(bits, worker - lowest, width)
        last_first, last_second, last_index = first, second, index
    stream = _number(bits.getvalue()).to_bytes((bits.tell() + 7) // 8, "little")
    return HEAD.pack(len(table), len(groups)) + b"".join(GROUP.pack(*group) for group in groups) + stream


def unpack(packed: bytes) -> bytearray:
    try:
        return _unpack(packed)
    except (struct.error, IndexError, ValueError):
        raise ValueError("the packed rows are malformed") from None


def _unpack(packed: bytes) -> bytearray:
    row_count, group_count = HEAD.unpack_from(packed)
    groups = [GROUP.unpack_from(packed, HEAD.size + GROUP.size * index) for index in range(group_count)]
    stream = packed[HEAD.size + GROUP.size * group_count :]
    bits = io.StringIO("".join(f"{byte:08b}"[::-1] for byte in stream))
    rows = bytearray()
    first = second = index = 0
    for _ in range(row_count):
        first = (first + _get_step(bits)) % WRAP
        second = (second + _get_step(bits) + 1) % WRAP
        if _get(bits, 1):
            index = _get(bits, (group_count - 1).bit_length())
        lowest, width = groups[index]
        rows += ROW.pack(first, second, lowest + _get(bits, width))
    if len(bits.read()) >= 8:
        raise ValueError
    return rows


def _put(bits: io.StringIO, number: int, width: int) -> None:
    bits.write(f"{number:0{width}b}"[::-1] if width else "")


def _get(bits: io.StringIO, width: int) -> int:
    digits = bits.read(width)
    if len(digits) < width:
        raise ValueError
    return _number(digits)


def _number(digits: str) -> int:
    return int(digits[::-1] or "0", 2)


def _put_step(bits: io.StringIO, step: int) -> None:
    """A zigzag makes the step positive. Its width goes first, as that many zeros and a one."""
    signed = (step + WRAP // 2) % WRAP - WRAP // 2
    code = (2 * signed if signed >= 0 else -2 * signed - 1) + 1
    width = code.bit_length() - 1
    _put(bits, 1 << width, width + 1)
    _put(bits, code - (1 << width), width)


def _get_step(bits: io.StringIO) -> int:
    width = 0
    while not _get(bits, 1):
        width += 1
    half, is_negative = divmod((1 << width) + _get(bits, width) - 1, 2)
    return -half - 1 if is_negative else half
