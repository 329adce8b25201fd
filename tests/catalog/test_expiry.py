"""Tokens that expire, and their last use."""

from tallyhouse.catalog.commands import CountDown, NoteUse
from tallyhouse.catalog.expiry import LOG_S, Expiries
from tallyhouse.cluster.token_use import REPORT_S, TokenUse
from tallyhouse.wire.api import IssueToken, ListTokens, TokenInfo
from tests.catalog.test_service import Group

ISSUE = IssueToken(id="t", role="worker", request=b"once", ttl=100)


def token(seconds):
    return TokenInfo(id="t", role="worker", expires_in=seconds)


def test_a_token_is_revoked_when_its_count_ends_and_the_count_never_rises():
    group = Group()
    group.do_all([ISSUE, IssueToken(id="lasting", role="worker")])
    group.do_all([CountDown(left={"t": 40}), CountDown(left={"t": 70, "lasting": 0, "unknown": 0})])
    assert [(each.expires_in, each.revoked) for each in group.do(ListTokens())] == [
        (40, False),
        (None, False),
    ]
    group.do_all([CountDown(left={"t": 0})] * 2)
    assert group.leader.catalog.stored.view.revoked == ["t"]


def test_a_repeated_issue_changes_nothing_though_the_token_has_aged_and_been_used():
    group = Group()
    group.do_all([ISSUE, CountDown(left={"t": 40}), NoteUse(ids=["t", "unknown"], time=5)])
    assert group.do(ISSUE) is None
    assert group.do(ListTokens()) == [TokenInfo(id="t", role="worker", expires_in=40, last_used=5)]


def test_time_before_a_token_was_seen_does_not_count():
    expiries = Expiries(0)
    expiries.count([token(10)], (), 20)
    expiries.count([token(10)], (), 25)
    assert expiries.take_due(29.9) == {}
    assert expiries.take_due(30) == {"t": 0}
    expiries.count([token(0)], ["t"], 31)
    assert expiries.take_due(1000) == {}


def test_the_count_is_logged_now_and_then_and_a_restart_goes_on_from_it():
    expiries = Expiries(0)
    expiries.count([token(1000)], (), 0)
    logged = expiries.take_due(LOG_S)
    assert expiries.take_due(LOG_S + 1) == {}
    restarted = Expiries(5e6)
    restarted.count([token(logged["t"])], (), 5e6)
    assert restarted.left(5e6) == {"t": 1000 - LOG_S}


def test_a_use_is_reported_at_once_and_then_once_a_minute_while_it_lasts():
    used = {"once", "again"}
    use = TokenUse(used)
    use.connected = lambda: ["open"]
    assert use.due(0) == use.due(1) == {"once", "again", "open"}  # until the catalog has it
    use.note_reported(use.due(1))
    used |= {"again", "new"}
    assert use.due(2) == {"new"}
    use.note_reported({"new"})
    assert use.due(REPORT_S) == {"again", "open"}
