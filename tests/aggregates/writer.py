"""Random values in each form that MessagePack allows, as a worker in any language may send them."""

import struct
from random import Random

from tallyhouse.values import EXT_ARRAY, EXT_BIG_INT, EXT_SCORED, EXT_WEIGHTED

KEYS = ["a", "b", "ab", "", "é", "\U0001f600", "\uffff", "k" * 40]
DTYPES = {
    "bool": 1,
    "int8": 1,
    "uint16": 2,
    "int32": 4,
    "uint64": 8,
    "float16": 2,
    "float32": 4,
    "float64": 8,
}
EDGES = [sign * 2**bits + step for bits in (0, 5, 7, 8, 15, 16, 31, 32, 63, 64, 71, 72, 1023, 1024)
         for sign in (1, -1) for step in (-1, 0, 1)]  # fmt: skip


class Writer:
    """Writes random values, each part in any of the forms that fit it."""

    def __init__(self, seed, repeats_keys):
        self.random, self.repeats_keys = Random(seed), repeats_keys

    def head(self, size, fixed, fixed_count, tags):
        forms = [bytes([tag]) + size.to_bytes(width) for tag, width in tags if size < 256**width]
        return self.random.choice(forms + ([bytes([fixed + size])] * 3 if size < fixed_count else []))

    def string(self, text):
        return self.head(len(text.encode()), 0xA0, 32, [(0xD9, 1), (0xDA, 2), (0xDB, 4)]) + text.encode()

    def binary(self, data):
        return self.head(len(data), 0, 0, [(0xC4, 1), (0xC5, 2), (0xC6, 4)]) + data

    def list(self, items):
        return self.head(len(items), 0x90, 16, [(0xDC, 2), (0xDD, 4)]) + b"".join(items)

    def map(self, members):
        head = self.head(len(members), 0x80, 16, [(0xDE, 2), (0xDF, 4)])
        return head + b"".join(self.string(key) + value for key, value in members)

    def extension(self, code, data):
        head = self.head(len(data), 0, 0, [(0xC7, 1), (0xC8, 2), (0xC9, 4)])
        if len(data) in (1, 2, 4, 8, 16) and self.random.random() < 0.5:
            head = bytes([0xD3 + len(data).bit_length()])
        return head + bytes([code]) + data

    def plain_int_forms(self, number):
        forms = [number.to_bytes(1, signed=True)] if -32 <= number < 128 else []
        for step, width in enumerate((1, 2, 4, 8)):
            if 0 <= number < 256**width:
                forms.append(bytes([0xCC + step]) + number.to_bytes(width))
            if -(256**width) // 2 <= number < 256**width // 2:
                forms.append(bytes([0xD0 + step]) + number.to_bytes(width, signed=True))
        return forms

    def number(self):
        random = self.random
        if random.random() < 0.3:
            real = random.choice([0.0, -0.0, 1.5, float("inf"), float("nan"), random.uniform(-1e9, 1e9)])
            return random.choice([b"\xca" + struct.pack(">f", real), b"\xcb" + struct.pack(">d", real)])
        whole = random.choice([*EDGES, *[random.getrandbits(random.randrange(1, 80)) for _ in range(30)]])
        digits = whole.to_bytes(whole.bit_length() // 8 + random.randint(1, 3), signed=True)
        return random.choice([*self.plain_int_forms(whole), self.extension(EXT_BIG_INT, digits)])

    def array(self, shape=None):
        name, size = self.random.choice(list(DTYPES.items()))
        shape = (
            [self.random.randrange(4) for _ in range(self.random.randrange(3))] if shape is None else shape
        )
        for length in shape:
            size *= length
        lengths = [self.random.choice(self.plain_int_forms(length)) for length in shape]
        parts = [self.string(name), self.list(lengths), self.binary(self.random.randbytes(size))]
        return self.extension(EXT_ARRAY, self.list(parts))

    def keys(self):
        if self.random.random() < 0.5:
            return self.random.choice([["a", "b"], ["b", "a"], ["a"]])
        draw = self.random.choices if self.repeats_keys else self.random.sample
        return draw([*KEYS, *map(str, range(20))], k=self.random.choice([0, 1, 3, 17]))

    def value(self, depth=3):
        random, few = self.random, self.random.choice([0, 1, 2, 16])
        makers = [
            self.number,
            self.array,
            lambda: random.choice([b"\xc0", b"\xc2", b"\xc3"]),
            lambda: self.string(random.choice(KEYS) * random.choice([1, 1, 8])),
            lambda: self.binary(random.randbytes(random.choice([0, 3, 300]))),
            lambda: self.list([self.number() for _ in range(few)]),
        ]
        nested = [
            lambda: self.list([self.value(depth - 1) for _ in range(few)]),
            lambda: self.map([(key, self.value(depth - 1)) for key in self.keys()]),
            lambda: self.map([(key, self.value(depth - 1)) for key in self.keys()]),
            lambda: self.pair(self.value(depth - 1), self.value(depth - 1)),
        ]
        return random.choice(makers + nested * depth)()

    def pair(self, first, second):
        return self.extension(self.random.choice([EXT_SCORED, EXT_WEIGHTED]), self.list([first, second]))

    def damaged(self, blob):
        at = self.random.randrange(len(blob))
        other = self.random.choice([b"", self.random.randbytes(1), self.random.randbytes(2)])
        return blob[:at] + other + self.random.choice([blob[at + 1 :], blob[at + 1 :], blob[at:], b""])
