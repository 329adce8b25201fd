import pytest

import tallyhouse as th
from tests.teams.rig import answering, id_of, profile_of, workers
from tests.web.api import Api, until
from tests.web.test_monitoring import scrape


@pytest.mark.slow
def test_totals_of_rounds_are_only_the_teams_own(cluster):
    def totals(token):
        scraped = [each for node in cluster.names for each in scrape(Api(cluster, token, node)).items()]
        names = "tallyhouse_seals_total", "tallyhouse_results_total"
        return [sum(value for series, value in scraped if series[0] == name) for name in names]

    with workers(cluster, "*", 1, {"h": answering(1)}):
        for team, count in ("evals", 5), ("rl", 2):
            with th.connect(profile_of(cluster, "submitter", team)) as client:
                job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=30)
                list(job.map({str(number): number for number in range(count)}))
    until(lambda: totals("admin") == [7, 7])
    assert totals(id_of("submitter", "rl")) == [2, 2]
