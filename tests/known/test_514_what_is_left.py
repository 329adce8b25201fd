from unittest.mock import Mock

from tallyhouse.aggregates.credentials import without_credentials
from tallyhouse.replica.history.disks import RESERVE_BYTES, Disks
from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("the disk that sealed rounds take is not counted by team")
def test_a_team_with_no_seals_opens_a_round_on_a_disk_that_others_have_filled():
    bench = Bench(team="modest", fanout=1)
    disks = Disks("a", Mock(is_backed_up=False, free_bytes=RESERVE_BYTES - 1))
    bench.surroundings.blocked = disks.refusal(["a"])
    bench.submit()
    bench.run(2)
    shows(not bench.shards[1].machine.jobs[1].opened)


@known("a secret with no known shape or name is like any other text")
def test_an_undeclared_secret_is_redacted():
    shows("hunter2" in without_credentials("the provider refused hunter2"))
