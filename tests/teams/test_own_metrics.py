import pytest

import tallyhouse as th
from tests.teams.rig import answering, id_of, profile_of, workers
from tests.web.api import Api, until
from tests.web.test_monitoring import scrape


def short_of(everyones, figures):
    """A team's figures may lag, but are never those that an admin has just read."""
    assert max(figures) < everyones
    return figures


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
    until(lambda: short_of(7, totals(id_of("submitter", "rl"))) == [2, 2])


@pytest.mark.slow
def test_so_are_the_counts_of_jobs_open_rounds_and_requests(cluster):
    def counts(token):
        scraped = scrape(Api(cluster, token)).items()
        words = "shard_jobs", "shard_open_rounds", "shard_seats_per_second", "list_jobs"
        led = sum(node["jobs_led"] for node in Api(cluster, token)("GET", "/v1/status")["nodes"])
        return [led, *(sum(value for series, value in scraped if word in str(series)) for word in words)]

    spec = {"handler": "h", "aggregate": th.Sum(), "fanout": 200, "deadline": 200, "close": "deadline"}
    for team, count in ("evals", 3), ("rl", 1):
        with th.connect(profile_of(cluster, "submitter", team)) as client:
            for number in range(count):
                client.job(f"j{number}", every=200, input=0, **spec)
                Api(cluster, id_of("submitter", team))("GET", "/v1/jobs")
    until(lambda: counts("admin") == [4] * 5)
    until(lambda: short_of(4, counts(id_of("submitter", "rl"))) == [1] * 5)
