"""Finding a round and reading its answers, and what the list of jobs says of each."""

# ruff: noqa: F811
import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.web.api import Api, until
from tests.web.browser import CHROMIUM
from tests.web.test_dashboard import MARKUP, sign_in, tab  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not CHROMIUM, reason="no Chromium is on PATH")]


def show(tab, shared, filter):
    sign_in(tab, Api(shared, "reader"))
    until(lambda: tab.text("#jobs"))
    tab.type("#filter", filter)


def find(tab, key):
    tab.run("document.getElementById('key').value = ''")
    tab.type("#key", key)
    tab.run("document.getElementById('key').blur()")


def test_a_key_finds_its_round_with_each_answer_as_text_and_its_address_finds_it_again(shared, crew, tab):
    crew.hire(lambda task, number: [MARKUP, 2**63 + 1][task.seat] if task.input else 0, count=2)
    job, key = crew.job(th.Collect(), fanout=2, quorum=1, keep_values=True), "a/b?c=d&e #é"
    for input, name in (0, "first"), (1, key), (0, "last"):
        job.submit(input, key=name).result(20)
    show(tab, shared, job.name)
    until(lambda: "Key: last" in tab.text("#round"))
    find(tab, key)
    until(lambda: "Round 2." in tab.text("#round"))
    for part in "#round .value", "#round .answers":
        assert MARKUP in tab.text(part) and str(2**63 + 1) in tab.text(part)
    assert all(seat["worker"] in tab.text("#round .answers") for seat in job.seal(2).seats())
    assert tab.run("document.querySelectorAll('main img').length") == 0 and tab.complaints == []

    by_key = tab.run("location.href")
    tab.click("#earlier")
    until(lambda: "Key: first" in tab.text("#round"))
    for address, shown in (tab.run("location.href"), "Round 1."), (by_key, "Round 2."):
        tab.call("Page.navigate", url="about:blank")
        tab.call("Page.navigate", url=address)
        until(lambda shown=shown: shown in tab.text("#round") and tab.text("#picked") == job.name)
    find(tab, "none such")
    until(lambda: "none such" in tab.text("#round") and "Round" not in tab.text("#round"))


def test_it_shows_open_rounds_queues_budgets_and_a_lack_of_workers(shared, client, crew, tab):
    crew.hire(lambda task, _: asyncio.sleep(120), count=1)
    busy = crew.job(th.Sum(), fanout=1, deadline=120, budget={"dollars": 5})
    busy.submit(0, key="slow")
    until(lambda: busy.info().opened)
    busy.pause()
    for number in range(3):
        busy.submit(number)
    idle = client.job(f"{crew.handler}-idle", handler="unserved", aggregate=th.Sum(), fanout=1, deadline=5)
    show(tab, shared, busy.name)
    until(lambda: "paused 1 open, 3 queued budget 5 dollars" in " ".join(tab.text("#jobs").split()))
    tab.click("#oldest-open")
    until(lambda: "1 running" in tab.text("#round") and "Key: slow" in tab.text("#round"))
    tab.click("#later")
    until(lambda: tab.text("#round .pill") == "queued")
    busy.resume()
    show(tab, shared, crew.handler)
    until(lambda: "paused" not in tab.text("#jobs") and idle.name in tab.text("#jobs"))
    rows = "[...document.querySelectorAll('#jobs tbody tr')].map((row) => row.innerText)"
    until(lambda: [row.split()[0] for row in tab.run(rows) if "no workers" in row] == [idle.name])
    busy.delete()


def test_blocked_jobs_leave_room_for_the_rest_and_a_phone_shows_each_figure(
    shared, client, crew, tab, tmp_path
):
    def block(number):
        job = client.job(f"{crew.handler}-{number}", handler="none", aggregate=th.Sum(), fanout=1, deadline=5)
        job.enqueue({"only": 0})

    crew.hire(lambda task, _: 1, count=1)
    sound = client.job(f"{crew.handler}-sound", **crew.definition(th.Sum(), fanout=1))
    sound.submit(0).result(20)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(block, range(55)))
    show(tab, shared, crew.handler)
    until(lambda: tab.text("#jobs").count("blocked") == 49 and sound.name in tab.text("#jobs"))
    tab.screenshot(tmp_path / "desk.png")

    tab.call("Emulation.setDeviceMetricsOverride", width=375, height=800, deviceScaleFactor=1, mobile=True)
    cells = "[...document.querySelectorAll('#jobs td')].map((cell) => cell.getBoundingClientRect())"
    until(lambda: tab.run(f"{cells}.every((box) => box.width > 0 && box.right <= 375)"))
    assert tab.run("getComputedStyle(document.querySelector('#jobs td:last-child'), '::before').content") == (
        '"Answer time"'
    )
    tab.run("document.getElementById('jobs').scrollIntoView({block: 'center'})")
    tab.screenshot(tmp_path / "phone.png")
