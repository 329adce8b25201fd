"""Turns failed seats' errors and refused values into the samples that a seal quotes.

Searching one for credentials can take milliseconds, and thousands of rounds can fail at once. So each waits
here, raw and unlogged, until a step has time for its job, or its round's seal is worked out.
"""

from collections import Counter
from collections.abc import Generator
from functools import lru_cache

from tallyhouse import limits
from tallyhouse.aggregates.credentials import LEADER_CONTEXT_CHARS, without_credentials
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import ERROR_SAMPLES, Round
from tallyhouse.wire.mesh import job_of
from tallyhouse.wire.objects import named_by

ROUND_SAMPLES = 8  # that wait for one round. Some may turn out to read alike.
JOB_BYTES = 32 * limits.MIB  # that wait for one job, past which its further failures are only counted
UNKNOWN_BLOB = b"unknown or oversize extension 5"  # how a worker from before 0.9.0 fails on one

Raw = dict[tuple[int, bytes], None]  # failures' codes, each with an error's text or a refused value


class Samples:
    def __init__(self, machine: Machine, surroundings: Surroundings) -> None:
        self._machine, self._surroundings = machine, surroundings
        self._waiting: dict[int, dict[int, Raw]] = {}  # by job and round
        self._bytes: Counter[int] = Counter()  # by job

    def add(self, failures: list[tuple[int, int, bytes]]) -> None:
        """Each is an open round's key, a code, and an error's text or a refused value."""
        for key, code, blob in failures:
            if len(self._machine.open[key].errors) >= ERROR_SAMPLES or self._bytes[job_of(key)] > JOB_BYTES:
                continue
            raw = self._waiting.setdefault(job_of(key), {}).setdefault(key, {})
            if len(raw) < ROUND_SAMPLES and (code, blob) not in raw:
                raw[code, blob] = None
                self._bytes[job_of(key)] += len(blob)

    def add_retry(self, key: int, error: bytes) -> None:
        """Why a task that is still running asked to retry, less what its worker adds in case it cannot."""
        if reason := error.partition(b"The deadline left no time for a retry")[0].rstrip():
            self.add([(key, Code.HANDLER_ERROR, reason)])

    def quote(self, entry: Entry) -> None:
        """Adds to the entry those that this step has time for."""
        stopwatch = self._surroundings.stopwatch
        allowance = Allowance(stopwatch)
        for job in list(self._waiting):
            while job in self._waiting and allowance.has_time(job):
                began, key = stopwatch(), next(iter(self._waiting[job]))
                round_, new = self._machine.open[key], entry.errors.get(key, [])
                raw = self._take(key, 1)
                if len(round_.errors) + len(new) < ERROR_SAMPLES:
                    [text] = (_text_of(round_, code, blob) for code, blob in raw)
                    if text not in (*round_.errors, *new):
                        entry.errors[key] = [*new, text]
                allowance.charge(job, began)

    def finish(self, round_: Round, entry: Entry) -> Generator[bytes, None, list[str]]:
        """All of the samples for a seal that begins in this entry, a piece at a time."""
        return _finish(round_, entry.errors.get(round_.key, []), self._take(round_.key, ROUND_SAMPLES))

    def _take(self, key: int, most: int) -> Raw:
        job = job_of(key)
        raw = self._waiting.get(job, {}).get(key, {})
        taken = dict.fromkeys(list(raw)[:most])
        for code, blob in taken:
            del raw[code, blob]
            self._bytes[job] -= len(blob)
        if taken and not raw:
            del self._waiting[job][key]
            if not self._waiting[job]:
                del self._waiting[job], self._bytes[job]
        return taken


def _finish(round_: Round, quoted: list[str], raw: Raw) -> Generator[bytes, None, list[str]]:
    errors = round_.errors_with(quoted)
    for code, blob in raw:
        if len(errors) < ERROR_SAMPLES:
            errors = round_.errors_with([*errors, _text_of(round_, code, blob)])
            yield b""
    return errors


def _text_of(round_: Round, code: int, blob: bytes) -> str:
    if code == Code.HANDLER_ERROR and blob.endswith(UNKNOWN_BLOB):
        return "the task has a stored value, which only workers of 0.9.0 or later can read; upgrade this one"
    if code in (Code.HANDLER_ERROR, Code.ABSTAINED, Code.TOO_LARGE):  # the last only as its worker's text
        return end_of_error(blob)
    if code == Code.WRONG_TYPE and named_by(blob) and not round_.spec.aggregate.check(blob):
        return "wrong_type: the result names a stored object that its task did not confirm"
    return f"{Code(code).reason}: the handler returned {round_.spec.aggregate.describe_refused(blob)}"


def end_of_error(blob: bytes) -> str:
    """A worker in another language may send any length, and may leave credentials in."""
    return _searched(blob[-limits.ERROR_BYTES - LEADER_CONTEXT_CHARS :])


@lru_cache(maxsize=64)  # a fleet's workers mostly fail alike
def _searched(blob: bytes) -> str:
    before = blob[: -limits.ERROR_BYTES].decode(errors="replace")
    return without_credentials(before + blob[-limits.ERROR_BYTES :].decode(errors="replace"), len(before))
