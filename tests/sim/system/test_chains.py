import math
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from tallyhouse.gateway.presence.roster import Kind
from tallyhouse.replica.following import asking, inputs
from tallyhouse.rounds.leading.closing import sealing
from tallyhouse.rounds.replicated import feeds
from tallyhouse.rounds.replicated.state import Job
from tests.sim.system import chains
from tests.sim.system.promises import Broken
from tests.sim.system.test_seeds import slow

SEEDS = 30  # most errors show in the first few


@pytest.mark.parametrize("seed", slow(*range(8)))
def test_each_round_of_a_source_is_followed_once_through_every_fault(seed):
    assert chains.simulate_chain(seed)["Feed"]


def cursor_slips(by):
    right = feeds.feed

    def feed(jobs, command, clock):
        count, job = right(jobs, command, clock), jobs[command.job]
        if count and job.submitted - count < 5 <= job.submitted:
            job.following = replace(job.following, cursor=job.following.cursor + by)
        return count

    return feeds, "feed", feed


def status_is_its_own(fresh, floor, quorum, _, right=sealing.status_of):
    return right(fresh, floor, quorum, None)


def any_worker_will_do(hello, right=Kind.of):
    return right(hello)._replace(takes_sources=True)


async def key_means_its_own_first_round(self, job, keys, right=asking.Asking.find):
    found = await right(self, job, keys)
    own = await asking.keys.rounds_by_key(self._shard.machine, self._archive, job, keys)
    return {
        key: each._replace(rounds=own[key][-1:]) if key in own and job.following else each
        for key, each in found.items()
    }


PLANTED = {
    "is a second one": cursor_slips(-1),
    "skips from its source's round": cursor_slips(1),
    "found its source's seal expired": (
        Job,
        "needed_from",
        property(lambda job: 1e18 if job.followed else math.inf),
    ),
    "short or cancelled round": (inputs, "_why_no_answer", lambda seal: None),
    "better than its partial source": (sealing, "status_of", status_is_its_own),
    "ran without its source": (Kind, "of", any_worker_will_do),
    "is stale": (asking.Asking, "find", key_means_its_own_first_round),
}


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize("finding", PLANTED)
def test_a_planted_error_is_caught(finding, monkeypatch):
    def is_caught(seed):
        try:
            chains.simulate_chain(seed)
        except Broken as broken:
            return any(promise == 9 and finding in text for promise, text in broken.findings)
        return False

    monkeypatch.setattr(chains, "twinned", lambda _: nullcontext(chains.Counter()))
    monkeypatch.setattr(*PLANTED[finding])
    assert any(map(is_caught, range(SEEDS)))
