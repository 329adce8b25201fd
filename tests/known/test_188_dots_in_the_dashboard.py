import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import Api, until
from tests.web.browser import CHROMIUM, open_tab
from tests.web.test_dashboard import sign_in

pytestmark = pytest.mark.slow


@pytest.mark.skipif(not CHROMIUM, reason="no Chromium is on PATH")
@known("a browser takes `.` and `..` out of a path")
def test_the_dashboard_shows_a_round_of_a_job_that_is_named_with_dots(shared, client, crew):
    crew.hire(lambda task, number: 1, 1)
    client.job("..", **crew.definition(th.Sum(), fanout=1, deadline=20)).submit(0).result(20)
    with open_tab() as tab:
        sign_in(tab, Api(shared, "reader"))
        until(lambda: "cannot ask" in tab.text("#round") or "Sealed " in tab.text("#round"))
        shows("cannot ask" in tab.text("#round"))
