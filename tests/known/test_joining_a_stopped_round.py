from msgspec.structs import replace

from tallyhouse.rounds.replicated.entry import Reuse
from tests.known.symptom import known, shows
from tests.rounds.bench import Bench


@known("a round that one call has stopped is still given to others, until its leader has sealed it")
def test_a_call_is_not_given_a_round_that_another_has_just_stopped():
    bench = Bench(deadline=60)
    submission = bench.submission(key="k")
    submission.call.owner = b"timed"
    bench.command(submission)
    bench.shard.leader.rounds.touch_in_turn = id  # it has yet to act on the stop
    bench.change(cancel=True, running=True, owner=b"timed")
    given = bench.command(Reuse(replace(submission.call, owner=b"", retry=True), 0, 1, 1))
    bench.elect(2)
    bench.run(0.1)
    shows([(seal.round, seal.closed_by) for seal in bench.seals] == [(given, "cancelled")])
    assert all(seal.round != given for seal in bench.seals)
