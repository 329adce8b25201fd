import asyncio
import contextlib
import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.histograms import add_to
from tests.web.api import Api, until
from tests.web.browser import CHROMIUM, open_tab

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not CHROMIUM, reason="no Chromium is on PATH")]

MARKUP = "<img src=x onerror=alert(1)></td>&amp;"
BOX = "document.querySelector('%s').getBoundingClientRect()"
REDRAW = "document.getElementById('filter').dispatchEvent(new Event('input')); document.body.offsetHeight"


@pytest.fixture(scope="module")
def tab():
    with open_tab() as tab:
        yield tab


def sign_in(tab, api):
    with contextlib.suppress(AssertionError):  # a blank tab has no storage
        tab.run("sessionStorage.clear()")
    tab.complaints.clear()
    tab.call("Page.navigate", url="http://{}:{}/".format(*api.where))
    until(lambda: tab.text("#login"))
    tab.type("#token", api.token)
    tab.click("#login button")


def test_it_shows_nothing_without_a_readers_token(shared, tab):
    sign_in(tab, Api(shared, "worker"))
    until(lambda: "needs the role reader" in tab.text("#refusal"))
    assert not tab.text("#board")


def test_it_tells_waiting_seats_from_running_ones(shared, crew, tab, tmp_path):
    started = []

    def answer(task, number):
        started.append(number)
        return 1 if task.input == task.seat else asyncio.sleep(60)

    crew.hire(answer, count=6, slots=1)
    hog = crew.job(th.Sum(), fanout=3, deadline=60)
    hog.submit(None)
    until(lambda: len(started) == 3)
    job = crew.job(th.Sum(), fanout=6, every=60, deadline=1, input=0, version="*")
    told = job.seal(1).explain()

    sign_in(tab, Api(shared, "reader"))
    until(lambda: "3 seats still waiting for a free slot" in tab.text("#round"))
    legend = f"{told.seats['fresh']} fresh {told.running} running 3 waiting 0 unknown"
    assert " ".join(tab.text("#round .legend").split()).startswith(legend)
    assert "Sealed " in tab.text("#round") and "Versions may mix" in tab.text("#round")
    tab.screenshot(tmp_path / "waiting.png")
    hog.delete()
    job.delete()


def test_it_explains_the_worst_of_500_jobs_and_keeps_users_text_as_text(shared, client, crew, tab, tmp_path):
    def answer(task, number):
        if task.input and number:
            raise ValueError(MARKUP)
        return 1

    crew.hire(answer, count=4)
    definition = crew.definition(th.Sum(), fanout=4, deadline=0.5)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: client.job(f"idle-{n}", **definition), range(498)))
    client.job("steady", every=0.2, input=0, **definition)
    client.job(MARKUP, **definition).submit(1, key=MARKUP).result(10)

    api = Api(shared, "reader")
    sign_in(tab, api)
    until(lambda: f"ValueError: {MARKUP}" in tab.text("#round"))
    assert "3 seats failed" in tab.text("#round") and f"Key: {MARKUP}" in tab.text("#round")
    assert tab.text("#jobs tbody tr").startswith(MARKUP) and "100%" in tab.text("#jobs tbody tr")
    assert tab.text("#picked") == MARKUP and "450 more" in tab.text("#jobs")
    assert tab.run("document.querySelectorAll('main img').length") == 0
    until(lambda: tab.text("#zones tbody").split() == ["east", "2", "0", "west", "2", "0"])
    for series in "median", "slowest":
        until(lambda series=series: tab.run(f"document.querySelector('#times .line.{series}') !== null"))
    until(lambda: tab.text("#nodes").count("leader") == 3)
    assert min(tab.cpu_seconds(REDRAW) for _ in range(5)) < 0.1
    tab.screenshot(tmp_path / "dashboard.png")

    tab.type("#filter", "STEAD")
    tab.click("#jobs button")
    until(lambda: tab.text("#picked") == "steady" and "Closed on its quorum" in tab.text("#round"))
    tab.click("#earlier")
    assert tab.run("document.getElementById('latest').ariaPressed") == "false"
    assert tab.complaints == []
    assert all(url.startswith("http://{}:{}/".format(*api.where)) for url in tab.requests)
    assert not any(api.token in url for url in tab.requests)
    with pytest.raises(AssertionError, match="TrustedHTML"):
        tab.run("document.body.innerHTML = '<b>'")

    shared.pause("c")
    until(lambda: "unreachable" in tab.text("#nodes"))
    shared.resume("c")
    shared.pause("a")
    until(lambda: "no answer" in tab.text("#state"))
    shared.resume("a")
    until(lambda: tab.text("#state") == "live")


def test_one_click_shows_a_rare_short_round_and_a_swipe_picks_nothing(shared, client, crew, tab):
    def answer(task, _):
        if task.input == 3:
            raise ValueError("the third is unreadable")
        return 1

    crew.hire(answer, count=2, slots=16)
    rare, sound = (crew.job(th.Sum(), fanout=2, deadline=30) for _ in range(2))
    list(rare.map({str(number): number for number in range(200)}, retry=False))
    sound.submit(0, key="of the other job").result(10)
    sign_in(tab, Api(shared, "reader"))
    until(lambda: f"{crew.handler} (any) 2 32 32 0" in " ".join(tab.text("#pools").split()))
    tab.type("#filter", crew.handler)
    until(lambda: "Key: 199" in tab.text("#round"))
    until(lambda: tab.text("#jobs tbody tr:last-child td:nth-child(3)") == "1")  # the other job's seal

    tab.click("#jobs button.link")
    until(lambda: tab.text("#round .message") == "ValueError: the third is unreadable")
    assert tab.run(f"{BOX % '#round .message'}.bottom < {BOX % '#round'}.bottom")

    other = "document.querySelector('#jobs tbody tr:last-child button')"
    tab.run(
        f"{other}.dispatchEvent(new PointerEvent('pointerdown', {{pointerType: 'touch', bubbles: true}}))"
    )
    assert tab.text("#picked") == rare.name
    assert tab.run(f"{other}.click(); document.getElementById('round').innerText") == "Loading…"
    until(lambda: "of the other job" in tab.text("#round"))


@pytest.mark.parametrize("name", [".", ".."])
def test_it_shows_a_round_of_a_job_that_is_named_with_dots(shared, client, crew, tab, name):
    crew.hire(lambda task, number: 1, 1)
    job = client.job(name, **crew.definition(th.Sum(), fanout=1, deadline=20))
    job.submit(0, key="dotted").result(20)
    sign_in(tab, Api(shared, "reader"))
    until(lambda: tab.text("#board"))
    tab.type("#filter", ".")
    until(lambda: "dotted" in tab.text("#round"))
    job.delete()


def test_without_a_majority_the_jobs_are_unknown_and_the_notice_stays_in_sight(cluster, tab):
    api = Api(cluster, "reader")
    cluster.pause("b")
    cluster.pause("c")
    until(lambda: api("GET", "/v1/overview")["jobs"] is None)
    sign_in(tab, api)
    until(lambda: "jobs are unknown" in tab.text("#jobs"))
    assert "0 jobs" not in tab.text("#tiles") and "No round" not in tab.text("#round")
    tab.run("document.body.style.height = '3000px'; scrollTo(0, 1000)")
    assert tab.run(f"scrollY > 0 && {BOX % '#state'}.top >= 0") and "no leader" in tab.text("#state")


def test_withdrawn_inputs_a_new_deadline_and_a_deleted_job_mislead_no_panel(shared, crew, tab):
    def answer(task, _):
        raise ValueError('the provider said {\n  "code": 429\n}')

    crew.hire(answer, count=1)
    job, other = (crew.job(th.Sum(), fanout=1, attempts=1, deadline=5) for _ in range(2))
    job.submit(0).result(10)
    job.pause()
    for number in range(9):
        job.submit(number)
    job.cancel()
    job.update(deadline=1)
    job.resume()
    until(lambda: job.info().sealed == 10)
    other.submit(0, key="of the other job").result(10)
    api = Api(shared, "reader")

    def is_current():
        """Everyone shares one overview for a second, and an open tab may have asked for it just now."""
        sealed = {each["name"]: each["sealed"] for each in api("GET", "/v1/overview")["jobs"] or ()}
        return (sealed.get(job.name), sealed.get(other.name)) == (10, 1)

    until(is_current)
    sign_in(tab, api)
    until(lambda: tab.text("#jobs"))
    tab.type("#filter", crew.handler)
    until(lambda: tab.text("#picked") == job.name)
    row = tab.text("#jobs tbody tr").split()
    assert row[1:4] == ["running", "1", "100%"] and row[-3:] == ["of", "5", "s"]

    tab.click("#earlier")
    until(lambda: "Round 9." in tab.text("#round"))
    job.delete()
    until(lambda: "of the other job" in tab.text("#round"))
    assert tab.text("#round .message") == 'ValueError: the provider said { "code": 429 }'

    tab.click("#number")
    other.submit(1).result(10)
    until(lambda: "Round 2." in tab.text("#round"))
    assert tab.run("document.getElementById('number').value") == "2"


def test_the_p99_is_of_every_round_in_a_burst(shared, crew, tab):
    async def answer(task, _):
        await asyncio.sleep(task.input)
        return 1

    crew.hire(answer, count=1, slots=64)
    sign_in(tab, Api(shared, "reader"))
    until(lambda: "in the last" in tab.text("#tiles"))
    job = crew.job(th.Sum(), fanout=1, deadline=60)
    slowest = max(seal.explain().elapsed for seal in job.map({f"slow {number}": 2 for number in range(10)}))
    list(job.map({f"quick {number}": 0 for number in range(20)}))

    def p99():
        shown = re.search(r"p99\s+([\d.]+) s", tab.text("#tiles"))
        return shown and float(shown[1])

    until(lambda: 2 <= (p99() or 0) <= 1.05 * slowest)


def test_a_blocked_job_comes_first_and_one_at_its_rate_is_in_no_trouble(shared, client, crew, tab):
    crew.hire(lambda task, number: 1, count=1)
    stem = crew.handler + "-long" * 12
    paced = client.job(f"{stem}-paced", **crew.definition(th.Sum(), fanout=1, rate=1))
    for number in range(100):
        paced.submit(number)
    waiting = client.job(f"{stem}-waiting", **crew.definition(th.Sum(), fanout=6))

    def wait_for_workers():
        with contextlib.suppress(th.TallyhouseError):
            list(waiting.map({"only": 0}))

    driver = threading.Thread(target=wait_for_workers, daemon=True)
    driver.start()
    sign_in(tab, Api(shared, "reader"))
    until(lambda: tab.text("#jobs"))
    tab.type("#filter", crew.handler)
    until(lambda: "it waits for 3 live workers" in tab.text("#jobs tbody tr"))
    until(lambda: "its rate is 1 task a second" in tab.text("#jobs tbody tr:last-child"))
    assert "blocked" in tab.text("#jobs tbody tr") and "blocked" not in tab.text("#jobs tbody tr:last-child")
    assert tab.run(
        "[...document.querySelectorAll('#jobs .name')].every((n) => n.scrollWidth <= n.clientWidth)"
    )
    assert tab.run(f"{BOX % '#jobs .why'}.width") > 150
    tab.type("#filter", "nothing")
    until(lambda: tab.text("#jobs") == "No job matches the filter.")
    paced.delete()
    waiting.delete()
    driver.join(30)


def test_a_groups_error_is_the_headline_and_can_be_copied_while_rounds_go_on(shared, crew, tab):
    def answer(task, _):
        raise ExceptionGroup("in a task group", [ExceptionGroup("inner", [KeyError(f"rubric {task.round}")])])

    crew.hire(answer, count=1)
    job = crew.job(th.Sum(), fanout=1, attempts=1, deadline=5)
    job.submit(0).result(10)
    sign_in(tab, Api(shared, "reader"))
    until(lambda: tab.text("#jobs"))
    tab.type("#filter", crew.handler)
    until(lambda: tab.text("#round .message") == "KeyError: 'rubric 1'")

    select = "getSelection().selectAllChildren(document.querySelector('%s'))"
    tab.run(select % "#round .message")
    job.submit(1).result(10)
    until(lambda: tab.text("#jobs tbody tr td:nth-child(3)") == "2")
    assert tab.run("getSelection().toString().trim()") == "KeyError: 'rubric 1'"
    tab.run(select % "#nodes tbody td")
    until(lambda: "Round 2." in tab.text("#round"))
    assert tab.run("getSelection().toString().trim()") == "a"
    job.delete()


def test_rounds_that_settle_behind_an_open_one_count_and_spend_is_shown(shared, crew, tab):
    def answer(task, _):
        task.spend(tokens=600)
        if task.input:
            raise ValueError("unreadable")
        return asyncio.sleep(60)

    crew.hire(answer, count=1)
    job = crew.job(th.Sum(), fanout=1, attempts=1, deadline=60)
    for number in range(3):
        job.submit(number, key=str(number))
    sign_in(tab, Api(shared, "reader"))
    until(lambda: tab.text("#jobs"))
    tab.type("#filter", crew.handler)
    shown = "2 settled behind round 1 spent 1,800 tokens 2 100%"
    until(lambda: shown in " ".join(tab.text("#jobs tbody tr").split()))
    job.delete()


NODES = """import("./panels.js").then(({ showNodes, showWorkers }) => {
    const node = { name: "a", state: "recovering", workers: 1, jobs_led: 0, replicas: [], alarms: [] };
    showNodes({ nodes: [{ ...node, waiting: ["some advice ".repeat(80)] }], leaders: [] });
    const live = { count: 1, relayed: 1, relays: 1, benched: [["judge-7", "it keeps failing"]] };
    showWorkers(live, { points: [{ time: 0, live: 1, suspect: 0 }] });
    const { scrollWidth, clientWidth } = document.getElementById("nodes");
    const texts = ["relays", "benched"].map((id) => document.getElementById(id).innerText);
    return [scrollWidth - clientWidth, ...texts];
})"""


def test_advice_fits_its_table_and_benched_workers_are_named(shared, tab):
    sign_in(tab, Api(shared, "reader"))
    until(lambda: tab.text("#nodes"))
    overflow, relays, benched = tab.run(NODES)
    assert (overflow, relays) == (0, "1 through 1 relay")
    assert benched.split()[-4:] == ["judge-7", "it", "keeps", "failing"]


def trend_of(tab, ages):
    """`ages` gives, by the time of each overview, for how long a replica has sealed 283 rounds a second."""
    overviews = []
    for time, age in ages.items():
        seconds = {}
        for took in ([0.03] * 280 + [0.2] * 2 + [3]) * age:
            add_to(seconds, took)
        replica = {
            "group": 1,
            "seals": {"": {"short": 0, "partial": 0, "seconds": seconds, "shares": seconds}},
        }
        status = {
            "live": {"count": 23},
            "nodes": [{"name": "a", "replicas": [replica]}],
            "leaders": ["a", "a"],
        }
        overviews.append({"time": time, "status": status, "jobs": []})
    return tab.run(TREND % json.dumps(overviews))


TREND = """import("./trend.js").then(({ Trend }) => {
    const trend = new Trend();
    for (const overview of %s) trend.add(overview);
    const series = (key) => trend.points.map((point) => point[key]);
    return { ...trend.lately(), live: series("live"), slowest: series("slowest") };
})"""


def test_figures_weigh_each_round_alike_and_leave_out_time_that_was_not_seen(shared, tab):
    sign_in(tab, Api(shared, "reader"))
    steady = trend_of(tab, {time: time for time in range(100, 112)})
    assert 0.2 <= steady["p99"] <= 0.2 * 1.045 and steady["rate"] == 283
    broken = trend_of(tab, {time: time for time in [100, 101, 127, 128]})
    assert (broken["live"], broken["seals"]) == ([23, 23, None, 23, 23], 283)
    idle_then_restarted = trend_of(tab, {100: 5, 101: 6, 102: 6, 103: 1, 104: 2})
    assert [each is not None for each in idle_then_restarted["slowest"]] == [False, True, False, False, True]
    shares = tab.run("import('./draw.js').then(({ percent }) => [0, 1e-5, 0.996, 0.9999, 1].map(percent))")
    assert shares == ["0%", "<0.1%", "99.6%", ">99.9%", "100%"]
