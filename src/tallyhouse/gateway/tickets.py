"""Proofs that any gateway can check and none has to store: who a worker is, and what it was offered."""

import hmac
import random

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from tallyhouse.errors import Unauthorized
from tallyhouse.model.seal import SERIAL_BITS
from tallyhouse.wire.columns import Column


class Tickets:
    def __init__(self, secret: bytes, rng: random.Random) -> None:
        self._secret, self._rng = secret, rng
        self._cipher = Cipher(
            algorithms.AES(hmac.digest(secret, b"tickets", "sha256")), modes.ECB()
        ).encryptor()
        self._next = 0

    def new_identity(self) -> bytes:
        """Ids are a random prefix and a serial, so that contributor lists compress well."""
        if not self._next % (1 << SERIAL_BITS):
            self._next = self._rng.randrange(1, 1 << 63 - SERIAL_BITS) << SERIAL_BITS
        self._next += 1
        return self._sign((self._next - 1).to_bytes(8))

    def worker_of(self, identity: bytes) -> int:
        if not hmac.compare_digest(identity, self._sign(identity[:8])):
            raise Unauthorized("this worker's identity was not given by this cluster")
        return int.from_bytes(identity[:8])

    def macs(self, rows: Column, workers: Column) -> Column:
        """AES CBC-MAC over two blocks: each ticket's seat, then its worker."""
        blocks = np.empty((len(rows), 4), "<u4")
        for column, name in enumerate(("job", "origin", "seat", "shard")):
            blocks[:, column] = rows[name]
        chained = np.frombuffer(bytearray(self._cipher.update(blocks.tobytes())), "<u8")
        chained[::2] ^= workers
        return np.frombuffer(self._cipher.update(chained.tobytes()), "<u8")[::2]

    def _sign(self, worker: bytes) -> bytes:
        return worker + hmac.digest(self._secret, b"worker" + worker, "sha256")[:16]
