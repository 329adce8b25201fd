import asyncio

from msgspec.msgpack import encode

from tallyhouse.replica.history import keys, questions
from tallyhouse.rounds.replicated import records
from tests.replica.test_old_rounds import Stored
from tests.rounds.bench import Bench


def test_a_key_that_went_back_to_an_expired_round_does_not_give_the_replaced_inputs():
    bench = Bench()
    for number, key in enumerate(["first", "k"], 1):
        bench.submit(number, key=key)
        bench.send(number, range(10))
    machine, label = bench.follower.machine, records.key_label("k")
    job, stored = machine.jobs[1], Stored(machine)
    last = asyncio.run(keys.latest(machine, stored, job, [label]))[label]
    last.earlier = [(1, b"its input")]
    stored._bodies |= {records.order_key(1, label): encode([1, 2]), records.seal_key(1, 1): None}
    rounds = asyncio.run(keys.all_rounds(machine, stored, job, "k", last))
    answer = questions.answer_of(questions.Judges(frozenset([last.version]), ()), rounds)
    assert (answer.round, answer.status) == (1, "expired")
