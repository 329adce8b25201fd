from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tallyhouse.errors import Unavailable
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.wire.calls import ReadCount, as_resent
from tests.replica.test_spools import info, paused_story


@pytest.mark.parametrize("key", ["k", None])
def test_a_resend_is_not_refused_while_its_first_copy_waits_behind_a_full_disk(key):
    with paused_story() as story:
        app, replica = story.leader.apps[1], story.leader.running["replica", 1]
        call = replace(story.submit(key), seen=story.call(ReadCount(job=1), int))
        with patch.object(Leader, "propose", return_value=None):
            first = replica.run(app.answer(None, call))
            story.until(lambda: app._logging)

            async def jam_and_clear():
                app.note_jam("the disk is full")
                app.note_jam("")

            replica.run(jam_and_clear())
            with pytest.raises(Unavailable):
                story.finish(first)
            with patch.object(Leader, "refusal", return_value="the disk was full just now"):
                again = replica.run(app.answer(None, as_resent(call)))
                story.until(lambda: app._logging)
        assert story.finish(again) == info(story).submitted == 1
