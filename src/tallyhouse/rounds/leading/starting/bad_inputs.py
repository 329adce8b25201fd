"""Which rounds ask again for an input that was short among graded ones. It is pure, and not logged.

A file that is run again starts rounds only for its short keys. Its scattered bad rows then fail one after
another, as they would in an outage or under a broken version. The graded keys that were submitted between
them tell the two apart.

The same goes for a driver that asks its short keys again within one run. There the sign is that a key has
failed before, and that a round which started after that has been answered.
"""

from collections import OrderedDict

from tallyhouse.rounds.leading.starting.throttle import SPOILT_RUN
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.mesh import job_of

KEPT = 20_000  # jobs, requests, keys and rounds


class BadInputs:
    def __init__(self) -> None:
        self._runs: OrderedDict[int, int] = (
            OrderedDict()
        )  # by job: short keys asked since its last graded one
        self._requests: OrderedDict[bytes, int] = OrderedDict()
        self._failed_in: OrderedDict[tuple[int, str | None], int] = OrderedDict()  # a round, by job and key
        self._failed: OrderedDict[int, int] = OrderedDict()  # by round: the last that had started by then
        self._answered: OrderedDict[int, int] = OrderedDict()  # by job: its highest round with results

    def __contains__(self, round_: object) -> bool:
        if not isinstance(round_, Round):
            return False
        name = job_of(round_.key), round_.asked.key
        is_again = self._failed_in.get(name, round_.key) < round_.key
        return round_.asked.request in self._requests or (is_again and self.failed_alone(*name))

    def failed_alone(self, job_id: int, key: str | None) -> bool:
        """Whether a round of this key failed, and one that started later was answered."""
        failed = self._failed_in.get((job_id, key), 0)
        return failed in self._failed and self._answered.get(job_id, 0) > self._failed[failed]

    def note_failed(self, round_: Round, latest: int) -> None:
        """Its handlers have failed on most of its seats. `latest` is the key of its job's last round."""
        if round_ in self:
            return
        self._failed.setdefault(round_.key, latest)
        if round_.asked.key is not None:
            self._failed_in[job_of(round_.key), round_.asked.key] = round_.key
        for kept in self._failed, self._failed_in:
            if len(kept) > KEPT:
                kept.popitem(last=False)

    def note_answered(self, round_: Round) -> None:
        job_id = job_of(round_.key)
        self._answered[job_id] = max(round_.key, self._answered.get(job_id, 0))
        if len(self._answered) > KEPT:
            self._answered.popitem(last=False)

    def note_graded(self, job_id: int) -> None:
        """A submit has found its key's grade."""
        self._runs[job_id] = 0
        if len(self._runs) > KEPT:
            self._runs.popitem(last=False)

    def note_asked_again(self, job_id: int, request: bytes) -> None:
        """A submit is starting a round for a key that was short."""
        if self._runs.get(job_id, SPOILT_RUN) + 1 < SPOILT_RUN:
            self._runs[job_id] += 1
            self._requests[request] = job_id
            if len(self._requests) > KEPT:
                self._requests.popitem(last=False)
