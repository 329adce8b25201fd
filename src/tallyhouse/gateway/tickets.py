"""Proofs that any gateway can check and none has to store: who a worker is, and what it was offered."""

import hmac
import random

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.hmac import HMAC

from tallyhouse.errors import Unauthorized
from tallyhouse.model.seal import SERIAL_BITS
from tallyhouse.wire.columns import Column

IDENTITY_BYTES = 24  # a worker's id, and its signature


class Tickets:
    """A ticket's MAC is an AES CBC-MAC over two blocks: its worker, then its seat.

    The first step is the same for all of a worker's tickets, and is kept as its connection's seed.
    """

    def __init__(self, secret: bytes, rng: random.Random, size: int) -> None:
        key = hmac.digest(secret, b"tickets", "sha256")
        self.encrypt = Cipher(algorithms.AES(key), modes.ECB()).encryptor().update
        self.seeds = np.zeros(size, "V16")
        self._signer, self._rng = HMAC(secret, SHA256()), rng  # which is copied quicker than Python's
        self._signer.update(b"worker")
        self._next = 0

    def new_identity(self) -> bytes:
        """Ids are a random prefix and a serial, so that contributor lists compress well."""
        if not self._next % (1 << SERIAL_BITS):
            self._next = self._rng.randrange(1, 1 << 63 - SERIAL_BITS) << SERIAL_BITS
        self._next += 1
        return self._sign((self._next - 1).to_bytes(8))

    def check(self, identities: list[bytes]) -> None:
        if not all(map(hmac.compare_digest, identities, map(self._sign, identities))):
            raise Unauthorized("this worker's identity was not given by this cluster")

    def seed(self, connections: Column, workers: Column) -> None:
        blocks = np.zeros((len(workers), 2), ">u8")
        blocks[:, 1] = workers
        self.seeds[connections] = np.frombuffer(self.encrypt(blocks.tobytes()), self.seeds.dtype)

    def _sign(self, identity: bytes) -> bytes:
        """The whole identity that begins as this one does."""
        signer, worker = self._signer.copy(), identity[:8]
        signer.update(worker)
        return worker + signer.finalize()[: IDENTITY_BYTES - 8]


def worker_ids(identities: bytes) -> list[int]:
    """They lie end to end, and must have been checked."""
    ids: list[int] = np.frombuffer(identities, ">u8")[:: IDENTITY_BYTES // 8].tolist()
    return ids
