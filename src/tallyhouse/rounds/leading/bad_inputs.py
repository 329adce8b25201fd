"""Which rounds ask again for an input that was short among graded ones. It is pure, and not logged.

A file that is run again starts rounds only for its short keys. Its scattered bad rows then fail one after
another, as they would in an outage or under a broken version. The graded keys that were submitted between
them tell the two apart.
"""

from collections import OrderedDict

from tallyhouse.rounds.leading.throttle import SPOILT_RUN
from tallyhouse.rounds.replicated.state import Round

KEPT = 20_000  # jobs, and requests


class BadInputs:
    def __init__(self) -> None:
        self._runs: OrderedDict[int, int] = (
            OrderedDict()
        )  # by job: short keys asked since its last graded one
        self._requests: OrderedDict[bytes, int] = OrderedDict()

    def __contains__(self, round_: object) -> bool:
        return isinstance(round_, Round) and round_.asked.request in self._requests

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
