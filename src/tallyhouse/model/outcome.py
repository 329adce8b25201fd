"""What a worker is told about a contribution, as one 32-bit number.

Below FIRST_CODE it is a receipt, and the number is the round that holds the contribution.
"""

from enum import IntEnum

from tallyhouse.limits import ROUNDS

FIRST_CODE = 0xFFFFFF00
assert ROUNDS < FIRST_CODE


class Code(IntEnum):
    """A refusal's reason is the name in lower case. The numbers are stored, so they never change."""

    # The seat failed.
    HANDLER_ERROR = FIRST_CODE
    ABSTAINED = FIRST_CODE + 1
    WRONG_TYPE = FIRST_CODE + 2
    NOT_FINITE = FIRST_CODE + 3
    OUT_OF_RANGE = FIRST_CODE + 4
    WRONG_SHAPE = FIRST_CODE + 5
    NOT_A_CHOICE = FIRST_CODE + 6
    MALFORMED = FIRST_CODE + 7
    TOO_LARGE = FIRST_CODE + 8
    ROUND_FULL = FIRST_CODE + 9
    # The value was fine, but no round takes it.
    TOO_OLD = FIRST_CODE + 32
    LATE_SHARE = FIRST_CODE + 33
    JOB_CLOSED = FIRST_CODE + 34
    LATE_REFUSED = FIRST_CODE + 35
    OTHER_QUESTION = FIRST_CODE + 36
    SEAT_TAKEN = FIRST_CODE + 37
    SECOND_SEAT = FIRST_CODE + 38
    NOT_OFFERED = FIRST_CODE + 39
    # Neither a receipt nor a refusal.
    UNKNOWN = FIRST_CODE + 64  # the outcome is no longer remembered
    CANCELLED = FIRST_CODE + 65  # advice to stop a task still running; a finished one ignores it
    # Between a shard and a gateway only.
    WAIT = FIRST_CODE + 128  # send it again when the job opens a round
    AGAIN = FIRST_CODE + 129  # send it again now
    RETIRED = FIRST_CODE + 130  # the origin has left memory: ask history

    @property
    def reason(self) -> str:
        return self.name.lower()


LAST_FAILURE = Code.ROUND_FULL.value  # NumPy is slow to compare with an enum, so hot code uses `.value`
SIZE_REFUSALS = Code.TOO_LARGE, Code.ROUND_FULL  # a round that gave one is not complete
BLAMELESS = Code.ABSTAINED, *SIZE_REFUSALS  # no strike, or rounds would be complete on the terse workers
