import re
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

import tallyhouse as th
from tallyhouse.web.metrics import HELP
from tests.web.api import Api, until

ROOT = Path(__file__).parents[2]
NAMES = {f"tallyhouse_{name}" for name in HELP}
TLS_NAMES = {"tallyhouse_certificate_expiry_time_seconds"}
POOL_NAMES = {name for name in NAMES if name.startswith("tallyhouse_pool_")}


def scrape(api):
    families = text_string_to_metric_families(api("GET", "/metrics"))
    return {(s.name, *sorted(s.labels.items())): s.value for family in families for s in family.samples}


def test_metrics_count_seals_and_gain_no_series_from_users_but_pools(shared, crew):
    apis = [Api(shared, "reader", node) for node in shared.names]
    before = until(lambda: (found := scrape(apis[0]))["tallyhouse_live_known",] and found)
    assert {name for name, *_ in before} == NAMES - POOL_NAMES - TLS_NAMES
    crew.hire(lambda task, _: 1, count=3)
    crew.job(th.Sum(), fanout=3, quorum=1).submit(0).result(5)
    crew.job(th.Sum(), fanout=10, deadline=0.3).submit(0).result(5)

    def totals():
        found = [each for api in apis for each in scrape(api).items()]
        labels = ("status", "complete"), ("status", "short"), ("kind", "fresh")
        return [sum(value for key, value in found if label in key) for label in labels]

    until(lambda: totals() == [1, 1, 6])
    until(lambda: scrape(apis[0]).get(("tallyhouse_live_workers",)) == 3)
    gained = [name for name, *_ in scrape(apis[0]).keys() - before.keys()]
    assert sorted(name for name in gained if name != "tallyhouse_http_requests_total") == sorted(POOL_NAMES)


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
        return set(re.findall(r"tallyhouse_\w+", (ROOT / path).read_text()))

    assert named("deploy/alerts.yml") - {"tallyhouse_relay_linked"} <= NAMES == named("docs/monitoring.md")
    assert named("docs/sizing-a-fleet.md") <= NAMES


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_promtool_takes_the_metrics_and_sees_the_alerts_fire(api):
    subprocess.run(["promtool", "check", "metrics"], input=api("GET", "/metrics"), text=True, check=True)
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts.yml")], check=True)
