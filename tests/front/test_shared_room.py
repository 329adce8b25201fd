"""One job's readers cannot use up a front's calls."""

import contextlib

import pytest

from tallyhouse.config.tokens import Token
from tallyhouse.errors import Unavailable
from tallyhouse.front.room import CALLS, Room
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ReadSeals, Submit

TOKEN = Token("t", "submitter")


def test_a_flood_of_one_jobs_reads_leaves_room_for_other_jobs_and_for_its_own_submits():
    room = Room("a")
    with contextlib.ExitStack() as held:
        with pytest.raises(Unavailable, match="this job's reads"):
            for _ in range(CALLS + 1):
                held.enter_context(room.hold(Forward(shard=1, call=ReadSeals(job=1, after=0)), TOKEN))
        for call in [ReadSeals(job=2, after=0), Submit(job=1, input=b"", request=b"")] * 100:
            held.enter_context(room.hold(Forward(shard=1, call=call), TOKEN))
