import pytest

import tallyhouse as th
from tests.teams.rig import id_of, profile_of
from tests.web.api import ROUNDS, Api


@pytest.mark.slow
def test_a_token_cannot_drive_a_job_that_another_put_above_its_highest_priority(cluster):
    with th.connect(profile_of(cluster, "admin", "rl")) as owner:
        owner.job("urgent", handler="h", aggregate=th.Sum(), fanout=1, deadline=1, priority=9)
    with th.connect(profile_of(cluster, "submitter", "rl", max_priority=0)) as client:
        job = client.job("urgent")
        job.pause()
        for drive in (
            lambda: job.submit(0),
            lambda: job.enqueue({"k": 0}),
            lambda: job.update(fanout=5),
            job.resume,
        ):
            with pytest.raises(th.Forbidden, match="at most 0"):
                drive()
        Api(cluster, id_of("submitter", "rl"))("POST", ROUNDS, {"input": 0}, 403, job="urgent")
        assert job.info().submitted == 0
        job.update(priority=0, fanout=5)
        assert job.submit(0).round == 1
