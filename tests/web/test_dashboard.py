import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.web.api import Api, until
from tests.web.browser import CHROMIUM, open_tab

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not CHROMIUM, reason="no Chromium is on PATH")]

MARKUP = "<img src=x onerror=alert(1)></td>&amp;"
BOX = "document.querySelector('%s').getBoundingClientRect()"
REDRAW_MS = """{
    const began = performance.now();
    document.getElementById("filter").dispatchEvent(new Event("input"));
    document.body.offsetHeight;
    performance.now() - began;
}"""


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
    until(lambda: tab.run("document.querySelectorAll('#times .line').length") == 2)
    until(lambda: tab.text("#nodes").count("leader") == 3)
    assert min(tab.run(REDRAW_MS) for _ in range(5)) < 100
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
    rare, sound = (crew.job(th.Sum(), fanout=2, attempts=1) for _ in range(2))
    list(rare.map({str(number): number for number in range(200)}, retry=False))
    sound.submit(0, key="of the other job").result(10)
    sign_in(tab, Api(shared, "reader"))
    until(lambda: f"{crew.handler} (any) 2 32 32 0" in " ".join(tab.text("#pools").split()))
    tab.type("#filter", crew.handler)
    until(lambda: "Key: 199" in tab.text("#round"))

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


TREND = """import("./trend.js").then(({ Trend }) => {
    const trend = new Trend();
    const job = (id, sealed, took) => ({
        id, sealed, withdrawn: 0, short: 0, partial: 0,
        recent: Array(8).fill(["complete", took]), recent_deadlines: Array(8).fill(5),
    });
    for (const time of %s) {
        const jobs = [job(1, 280 * time, 0.03), job(2, 2 * time, 0.2), job(3, time, 3)];
        trend.add({ time, status: { live: { count: 23 } }, jobs });
    }
    return { ...trend.lately(), live: trend.points.map((point) => point.live) };
})"""


def test_figures_weigh_each_round_alike_and_leave_out_time_that_was_not_seen(shared, tab):
    sign_in(tab, Api(shared, "reader"))
    steady = tab.run(TREND % [*range(100, 112)])
    assert (steady["p99"], steady["rate"]) == (0.2, 283)
    broken = tab.run(TREND % [100, 101, 127, 128])
    assert (broken["live"], broken["seals"]) == ([23, 23, None, 23, 23], 283)
    shares = tab.run("import('./draw.js').then(({ percent }) => [0, 1e-5, 0.996, 0.9999, 1].map(percent))")
    assert shares == ["0%", "<0.1%", "99.6%", ">99.9%", "100%"]
