"""The dashboard's figures are true, or are shown as unknown."""

import asyncio
import json

import tallyhouse as th
from tests.teams.rig import id_of, profile_of
from tests.web.api import Api, until
from tests.web.test_dashboard import TREND, pytestmark, sign_in, tab  # noqa: F401
from tests.web.test_monitoring import scrape

# ruff: noqa: F811


def test_a_closed_job_at_a_small_budget_is_blocked_and_its_row_fits_a_laptop(
    shared, client, crew, tab, tmp_path
):
    def answer(task, _):
        task.spend(usd=0.000424, input_tokens=12_345_678, output_tokens=1_234_567)
        return 1

    crew.hire(answer, count=1, slots=1)
    name = f"{crew.handler}-essay-grades-of-the-spring-term"
    job = client.job(name, **crew.definition(th.Sum(), fanout=1, deadline=600, budget={"usd": 0.0004}))
    job.submit(0).result(30)
    until(lambda: job.info().spent)
    job.submit(1)
    job.close()
    sign_in(tab, Api(shared, "reader"))
    until(lambda: Api(shared, "reader")("GET", "/v1/overview")["jobs"][0]["state"] == "closed")
    tab.run("new Promise((done) => setTimeout(done, 1200))")
    until(lambda: "blocked" in tab.text("#jobs tbody tr"))
    assert "spent 0.000424 usd, 12,345,678 input_tokens" in tab.text("#jobs tbody tr")
    for width in 1024, 1210, 1280, 1366, 1440:
        size = {"width": width, "height": 1060, "deviceScaleFactor": 1, "mobile": False}
        tab.call("Emulation.setDeviceMetricsOverride", **size)
        assert (
            tab.run("{ const box = document.getElementById('jobs'); box.scrollWidth - box.clientWidth }") == 0
        )
    tab.screenshot(tmp_path / "blocked.png")
    job.delete()


def test_inputs_withdrawn_at_a_timeout_are_neither_settled_nor_waiting(shared, client, crew, tab):
    crew.hire(lambda task, _: asyncio.sleep(60), count=1, slots=1)
    job = crew.job(th.Sum(), fanout=1, deadline=60)
    job.enqueue({f"ahead {number}": number for number in range(8)})
    until(lambda: client.capacity(handler=crew.handler).waiting == 7)
    seals = list(job.map({str(number): number for number in range(20)}, timeout=3, window=20))
    assert [seal.cancelled for seal in seals] == [True] * 20
    until(lambda: client.capacity(handler=crew.handler).waiting == 7)
    job.cancel()
    sign_in(tab, Api(shared, "reader"))
    until(lambda: any(each["withdrawn"] == 27 for each in Api(shared)("GET", "/v1/overview")["jobs"] or ()))
    tab.run("new Promise((done) => setTimeout(done, 1200))")
    until(lambda: f"{crew.handler} (any) 1 1 0 0" in " ".join(tab.text("#pools").split()))
    assert job.name in tab.text("#jobs") and "settled" not in tab.text("#jobs")
    job.delete()


def test_relays_are_unknown_to_a_token_that_does_not_see_every_worker(shared, crew, tab):
    crew.hire(lambda task, _: 1, count=1)
    profile_of(shared, "reader", "rl")
    api = Api(shared, id_of("reader", "rl"))
    sign_in(tab, api)
    until(lambda: tab.text("#relays") == "relays unknown to this token")
    assert ("tallyhouse_relayed_workers",) not in scrape(api)


def test_the_rate_leaves_out_time_in_which_a_leader_was_not_seen(shared, tab):
    """As when the node has thawed, and has yet to reach the others. Each shard seals 5 rounds a second."""

    def overview(time, seen):
        totals = {"short": 0, "partial": 0, "seconds": {0: 5 * time}, "shares": {0: 5 * time}}
        nodes = [
            {"name": name, "replicas": [{"group": group, "seals": {"": totals}}] * (name in seen)}
            for group, name in enumerate("ab", 1)
        ]
        leaders = [name if name in seen else None for name in "aab"]
        return {
            "time": time,
            "jobs": [],
            "status": {"live": {"count": 1}, "nodes": nodes, "leaders": leaders},
        }

    sign_in(tab, Api(shared, "reader"))
    seen = {100: "ab", 101: "ab", 116: "", 117: "a", 118: "ab", 119: "ab", 120: "a", 121: "ab", 122: "ab"}
    overviews = [overview(*each) for each in seen.items()]
    rates = [tab.run(TREND % json.dumps(overviews[:count]))["rate"] for count in range(2, len(seen) + 1)]
    assert rates == [10, None, None, None, 10, 10, 10, 10]
