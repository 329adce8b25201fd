from dataclasses import replace

from msgspec.msgpack import encode

from tallyhouse import limits
from tests.known.symptom import known, shows
from tests.sim.group import SMALL, Group


@known("an entry travels in one frame, and earlier releases could log one that no frame holds")
def test_an_oversize_entry_reaches_the_only_follower():
    group = Group(tuning=replace(SMALL, snapshot_entries=100_000)).start().settle()
    leader, oversize = group.leader, []
    next(replica for replica in group.up if replica is not leader).kill()
    assert group.commits(1)

    def is_oversize(sender, receiver, message):
        if len(encode(message)) > limits.LINK_FRAME_BYTES:
            oversize.append(message)
        return bool(oversize) and message is oversize[-1]

    def propose(now):
        del leader.service.propose
        leader.service.in_flight = bytes(limits.LINK_FRAME_BYTES + 1)
        return leader.service.in_flight

    group.network.drops, leader.service.propose = is_oversize, propose
    goes_on = group.commits(0.5) and group.commits(0.5)
    shows(oversize and not goes_on)
    assert goes_on
