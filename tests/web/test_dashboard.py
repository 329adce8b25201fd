import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.web.api import Api, until
from tests.web.browser import CHROMIUM, open_tab

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="no Chromium is on PATH")

MARKUP = "<img src=x onerror=alert(1)></td>&amp;"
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
