import asyncio
from unittest.mock import Mock

from tallyhouse.front.detours import _first_led
from tallyhouse.wire.api import ToLeader


class Follower:
    """It hears its leader, who may not hear it."""

    def __init__(self, is_heard):
        self._is_heard = is_heard

    async def call(self, call, reply):
        if not isinstance(call, ToLeader):
            return Mock(member=Mock(role="follower", leader="a", contact_age=0.0, term=3))
        if not self._is_heard:
            await asyncio.Future()
        return Mock(member=Mock(role="leader", term=3))


def test_a_detour_takes_no_follower_that_its_leader_does_not_hear():
    unheard, heard = Follower(False), Follower(True)
    assert asyncio.run(_first_led([unheard, heard])) == (heard, 3)
    assert asyncio.run(_first_led([unheard])) is None
