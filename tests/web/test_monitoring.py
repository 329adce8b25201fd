import re
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

import tallyhouse as th
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.web.job_metrics import worst
from tallyhouse.web.metrics import HELP
from tests.web.api import Api, until

ROOT = Path(__file__).parents[2]
NAMES = {f"tallyhouse_{name}" for name in HELP}
TLS_NAMES = {"tallyhouse_certificate_expiry_time_seconds"}
JOB_NAMES = {name for name in NAMES if name.startswith("tallyhouse_job_")}
POOL_NAMES = {name for name in NAMES if name.startswith("tallyhouse_pool_")}


def scrape(api):
    families = text_string_to_metric_families(api("GET", "/metrics"))
    return {(s.name, *sorted(s.labels.items())): s.value for family in families for s in family.samples}


def family(name):
    return re.sub("_(bucket|sum|count)$", "", name)


def test_metrics_count_seals_and_gain_no_series_from_users_but_pools_and_jobs(shared, crew):
    apis = [Api(shared, "reader", node) for node in shared.names]
    until(lambda: ("tallyhouse_unlisted_jobs",) in scrape(apis[0]))
    # A replica that has yet to be heard has no series.
    signs = [("tallyhouse_node_state", ("node", node), ("state", "serving")) for node in shared.names]
    signs += [("tallyhouse_live_known",)]
    before = until(lambda: all(map((found := scrape(apis[0])).get, signs)) and found)
    assert {family(name) for name, *_ in before} == NAMES - POOL_NAMES - JOB_NAMES - TLS_NAMES
    crew.hire(lambda task, _: 1, count=3)
    crew.job(th.Sum(), fanout=3, quorum=1, deadline=20).submit(0).result(20)
    short = crew.job(th.Sum(), fanout=10, deadline=0.3).submit(0).result(20)

    def totals():
        found = [each for api in apis for each in scrape(api).items() if each[0][0] not in JOB_NAMES]
        labels = ("status", "complete"), ("status", "short"), ("kind", "fresh")
        return [sum(value for key, value in found if label in key) for label in labels]

    until(lambda: totals() == [1, 1, 3 + short.fresh])
    until(lambda: scrape(apis[0]).get(("tallyhouse_live_workers",)) == 3)

    def gained():
        names = (name for name, *_ in scrape(apis[0]).keys() - before.keys())
        return sorted(name for name in names if name != "tallyhouse_http_requests_total")

    for_each_job = [*JOB_NAMES, *["tallyhouse_job_seals_total"] * 2]  # by status
    until(lambda: gained() == sorted([*POOL_NAMES, *for_each_job * 2]))


def test_however_many_jobs_there_are_only_the_worst_have_series():
    spec = JobSpec(handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
    counts = dict.fromkeys(["shard", "submitted", "opened", "sealed", "skipped", "short", "partial"], 0)
    jobs = [
        JobInfo(name=f"j{id}", id=id, spec=spec, state="running", recent=[], blocked="", **counts)
        for id in range(1000)
    ]
    jobs[900].blocked, jobs[800].recent = "its floor needs workers", [("short", 1.0)]
    assert [job.id for job in worst(jobs)] == [900, 800, *range(198)]


def test_a_node_without_its_peers_or_a_replica_is_healthy_but_not_ready(cluster):
    api = Api(cluster)

    def ready():
        assert api.send("GET", "/healthz", headers={"Authorization": ""}) == (200, "ok\n")
        return api.send("GET", "/readyz", headers={"Authorization": ""})[0] == 200

    until(ready)
    cluster.pause("b")
    cluster.pause("c")
    until(lambda: not ready())
    until(lambda: api("GET", "/v1/overview")["jobs"] is None)
    assert scrape(api)["tallyhouse_ready",] == 0
    cluster.resume("b")
    until(ready)

    cluster.kill("a")
    shutil.rmtree(cluster.config("a").data)
    cluster.start(wait=False)
    until(lambda: "front" in cluster.pids("a") and listening(api))
    assert "recovering" in api("GET", "/readyz", expect=503)["message"]
    assert not ready()
    cluster.resume("c")
    until(ready, 60)


def listening(api):
    try:
        return api("GET", "/healthz")
    except ConnectionError:
        return False


def test_the_alerts_and_the_manual_name_real_metrics():
    def named(path):
        return set(map(family, re.findall(r"tallyhouse_\w+", (ROOT / path).read_text())))

    assert named("deploy/alerts.yml") - {"tallyhouse_relay_linked"} <= NAMES == named("docs/monitoring.md")
    assert named("docs/sizing-a-fleet.md") | named("deploy/grafana.json") <= NAMES


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_promtool_takes_the_metrics_and_sees_the_alerts_fire(api):
    subprocess.run(["promtool", "check", "metrics"], input=api("GET", "/metrics"), text=True, check=True)
    subprocess.run(["promtool", "test", "rules", *Path(__file__).parent.glob("*alerts.yml")], check=True)
