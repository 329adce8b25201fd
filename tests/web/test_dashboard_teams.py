"""One tab, used by one team after another."""

import pytest

import tallyhouse as th
from tallyhouse.wire.api import IssueToken, RevokeToken
from tests.teams.rig import answering, id_of, profile_of, workers
from tests.web.api import Api, until
from tests.web.test_dashboard import pytestmark, sign_in, tab  # noqa: F401

# ruff: noqa: F811

HOLD_ONE_REPLY = """{
    const real = fetch;
    window.fetch = async (...call) => {
        window.fetch = real;
        const body = await (await real(...call)).text();
        await new Promise((done) => (window.release = done));
        return new Response(body);
    };
}"""
WITHOUT_JOBS = """{
    const real = fetch;
    window.fetch = async (...call) => Response.json({ ...(await (await real(...call)).json()), jobs: null });
}"""
PAGE = "document.body.textContent + [...document.querySelectorAll('input')].map((each) => each.value)"


@pytest.mark.parametrize("ending", ["sign out", "revoke", "late reply"])
def test_the_next_team_sees_nothing_of_the_last(shared, tab, ending):
    profile_of(shared, "reader", "next")
    first, second = Api(shared), Api(shared, id_of("reader", "next"))
    with (
        th.connect(shared.profile("admin")) as admin,
        th.connect(profile_of(shared, "submitter", "first")) as client,
        workers(shared, "first", 1, {"secret-handler": answering(1)}, zone="secret-zone"),
    ):
        token_id = ending.replace(" ", "-")
        first.token = admin.call(IssueToken(id=token_id, role="reader", team="first"), str)
        job = client.job("secret-job", handler="secret-handler", aggregate=th.Sum(), fanout=1, deadline=20)
        job.submit(0, key="secret-key").result(30)
        sign_in(tab, first)
        until(lambda: "secret-key" in tab.text("#round") and "secret-zone" in tab.text("#zones"))
        tab.type("#filter", "secret")
        if ending == "late reply":
            tab.run(HOLD_ONE_REPLY)
            until(lambda: tab.run("'release' in window"))
        admin.call(RevokeToken(id=token_id), None) if ending == "revoke" else tab.click("#leave")
        until(lambda: tab.text("#login"))
        assert "secret" not in tab.run(PAGE)

        tab.run(WITHOUT_JOBS)  # as while a shard has no leader
        tab.type("#token", second.token)
        tab.click("#login button")
        until(lambda: "jobs are unknown" in tab.text("#jobs"))
        assert "secret" not in tab.run(
            f"window.release?.(); new Promise((go) => setTimeout(go, 50)).then(() => {PAGE})"
        )
