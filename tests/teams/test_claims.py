"""Tokens' teams, and the audit log's bound."""

import pytest

from tallyhouse.aggregates.credentials import without_credentials
from tallyhouse.config.tokens import Token, issue, verify
from tallyhouse.errors import Invalid, Unauthorized
from tallyhouse.model.audit import MOST_EVENTS, AuditLog, Author

KEY = b"k" * 32


@pytest.mark.parametrize("claims", [("worker", "*", None), ("submitter", "", -3), ("admin", "a-b_1", 1000)])
def test_a_token_carries_its_team_and_is_redacted(claims):
    role, *scope = claims
    text = issue(KEY, "one", role, "id", *scope)
    assert verify(KEY, "one", text) == Token("id", *claims)
    assert text[-64:] not in without_credentials(f"could not use {text} today")


@pytest.mark.parametrize(
    ("old", "new"), [(".evals.", ".rl."), (".evals.", ".."), (".5.", ".9."), (".5.", "..")]
)
def test_an_edited_team_or_priority_is_refused(old, new):
    with pytest.raises(Unauthorized, match="bad signature"):
        verify(KEY, "one", issue(KEY, "one", "submitter", "id", "evals", 5).replace(old, new))


@pytest.mark.parametrize(
    "claims",
    [
        ("reader", "*", None),
        ("worker", "a.b", None),
        ("worker", "a", 1),
        ("admin", "", 1),
        ("submitter", "", 1001),
    ],
)
def test_claims_that_would_not_bind_are_refused(claims):
    role, *scope = claims
    with pytest.raises(Invalid):
        issue(KEY, "one", role, "id", *scope)


def test_neither_repeats_nor_a_busy_team_push_out_anothers_events():
    log = AuditLog([])
    log.record(Author("quiet", 1.0), "deleted", "grades", "evals", 1)
    for number in range(2 * MOST_EVENTS):
        log = AuditLog(log.events) if number == MOST_EVENTS else log
        log.record(Author("busy", 2.0 + number), "created", f"job {number}", "rl", 3 + number)
        log.record(Author("busy", 2.0 + number), "changed input of", "steering", "rl", 2)
    total, first, *_, last = log.events
    assert (len(log.events), first.token) == (MOST_EVENTS + 1, "quiet")
    assert (total.token, total.action, total.count) == ("busy", "created", MOST_EVENTS + 2)
    assert (last.count, last.first, last.time) == (2 * MOST_EVENTS, 2.0, 1.0 + 2 * MOST_EVENTS)
