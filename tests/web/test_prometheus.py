"""A real Prometheus scrapes a cluster, loads the alerts, and answers the Grafana dashboard's queries."""

import contextlib
import json
import shutil
import time
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest

import tallyhouse as th
from tallyhouse.node.ports import free_block
from tests.web.api import Api, until
from tests.web.test_monitoring import ROOT
from tests.worker.hosts import running

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("prometheus"), reason="not on PATH"),
]


@pytest.fixture
def ask(shared, tmp_path):
    apis = [Api(shared, "reader", node) for node in shared.names]
    targets = [f"127.0.0.1:{api.where[1]}" for api in apis]
    scrape = {"job_name": "tallyhouse", "authorization": {"credentials": apis[0].token}}
    config = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [str(ROOT / "deploy/alerts.yml")],
        "scrape_configs": [scrape | {"static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "config.yml").write_text(json.dumps(config))

    def ask(path, **query):
        with (
            contextlib.suppress(OSError),
            urlopen(f"http://{block.address}{path}?{urlencode(query)}") as reply,
        ):
            return json.load(reply)["data"]

    with contextlib.closing(free_block()) as block:
        files = f"--config.file={tmp_path}/config.yml", f"--storage.tsdb.path={tmp_path}/data"
        with running("prometheus", *files, f"--web.listen-address={block.address}", "--log.level=error"):
            until(lambda: ask("/api/v1/rules"), 60)
            yield ask


def test_it_sees_each_jobs_rounds_and_their_times_and_fills_every_panel(ask, crew):
    def values(query):
        return [float(each["value"][1]) for each in ask("/api/v1/query", query=query)["result"]]

    until(lambda: values("count(tallyhouse_ready)") == [3], 60)
    crew.hire(lambda task, _: time.sleep(0.3) or 1, count=1)
    sound, short = crew.job(th.Sum(), fanout=1, deadline=30), crew.job(th.Sum(), fanout=10, deadline=0.1)
    seals = [job.submit(0).result(30) for job in [sound] * 3 + [short]]
    until(lambda: values("sum(tallyhouse_answer_seconds_count)") == [4], 60)
    times = sorted(seal.record.elapsed for seal in seals)
    assert values("sum(tallyhouse_answer_seconds_sum)") == [pytest.approx(sum(times))]
    [slowest] = values("histogram_quantile(1, sum by (le) (tallyhouse_answer_seconds_bucket))")
    assert times[-1] <= slowest <= 1.2 * times[-1]
    late_s = seals[-1].record.elapsed - 0.1
    assert values("sum(tallyhouse_lateness_seconds_sum)") == [pytest.approx(max(0, late_s))]
    assert values("sum(tallyhouse_commit_seconds_count)")[0] >= 8
    for job, status, count in (sound, "complete", 3), (short, "short", 1):
        query = f'max(tallyhouse_job_seals_total{{name="{job.name}", status="{status}"}})'
        until(lambda query=query, count=count: values(query) == [count], 60)

    for panel in json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]:
        for target in panel["targets"]:
            until(lambda query=target["expr"].replace("$__rate_interval", "5m"): values(query), 60)  # noqa: B008
    [group] = ask("/api/v1/rules")["groups"]
    assert {rule["health"] for rule in group["rules"]} == {"ok"}
