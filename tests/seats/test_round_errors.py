"""An error in the leader's look at one round stops no other round."""

from tallyhouse.rounds.leading.closing import sealing
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import FAIL, Bench


def test_other_jobs_seal_beside_a_round_that_cannot_and_it_seals_once_it_can(monkeypatch):
    bench, errors, draft_seal = Bench(), [], sealing.draft_seal
    bench.surroundings.on_error = lambda key, error: errors.append(key)
    bench.job(2)
    bench.hire("ab", work_s=0, slots=2)
    bench.hire("c", work_s=0, slots=2, value=FAIL)

    def draft_or_fail(cluster, machine, open_round, *rest):
        if open_round.round.key == round_key(1, 1):
            raise KeyError("a mistake")
        return draft_seal(cluster, machine, open_round, *rest)

    monkeypatch.setattr(sealing, "draft_seal", draft_or_fail)
    bench.submit(job=1)
    bench.submit(job=2)
    bench.run(1)
    assert [seal.job_id for seal in bench.seals] == [2] and set(errors) == {round_key(1, 1)}
    monkeypatch.undo()
    bench.run(0.6)
    assert [(seal.job_id, seal.fresh) for seal in bench.seals] == [(2, 2), (1, 2)]
