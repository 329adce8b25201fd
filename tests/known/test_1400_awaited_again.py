from tests.known.symptom import known, shows
from tests.seats.bench import ABSTAIN, Bench, counts


@known("the log has no wait for the earlier workers of a seat that is running")
def test_an_election_does_not_start_the_wait_for_a_seats_first_worker_again():
    bench = Bench(fanout=1, floor=1.0, deadline=60, patience=5)
    bench.witness("a")
    [first] = bench.hire("a")
    bench.submit()
    [second] = bench.hire("b", value=ABSTAIN)
    first.freeze()
    bench.run(10)
    bench.elect()
    bench.run(0.5)
    second.answer()
    bench.run(1)
    shows(not bench.seals and bench.labels() == {"unknown": 1})
    assert [counts(seal) for seal in bench.seals] == [{"failed": 1}]
