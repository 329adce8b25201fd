from tests.known.symptom import known, shows
from tests.liveness.test_count import A, Replica, census, packed
from tests.seats.bench import Bench


@known("gateways name their workers only for jobs that exist, so a lost one's are awaited for just a grace")
def test_a_worker_whose_node_was_lost_before_the_job_was_created_gets_the_patience():
    bench = Bench(handler="other")
    bench.hire("abc", work_s=0)
    bench.nodes["a"].kill()
    bench.run(0.5)
    bench.job(2, deadline=60, patience=None)
    bench.submit(job=2)
    bench.run(8)
    shows(any(seal.status == "complete" and seal.fresh == 2 for seal in bench.seals))


@known("a count that is unknown for every lagging relay would be unknown for much of a storm")
def test_a_known_count_lacks_no_worker_that_may_be_live():
    sent = census(range(1, 1001), unjudged=packed(range(2000, 2010)))
    shows(Replica().run(1, {A: sent})[-1] == 1000)
