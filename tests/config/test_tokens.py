import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tallyhouse.config.tokens import ROLES, Token, issue, permit, verify
from tallyhouse.errors import Invalid, Unauthorized

SECRET = b"s" * 32
WORKER = issue(SECRET, "one", "worker", "fleet")


def test_a_token_carries_its_claims():
    assert verify(SECRET, "one", WORKER) == Token("fleet", "worker")
    assert issue(SECRET, "one", "reader") != issue(SECRET, "one", "reader")


@pytest.mark.parametrize(
    ("token", "reason"),
    [
        (issue(b"x" * 32, "two", "worker", "x"), "another cluster"),
        (issue(b"x" * 32, "one", "worker", "x"), "bad signature"),
        (WORKER.replace("worker", "admin"), "bad signature"),
        (WORKER[:-1], "malformed"),
        ("", "malformed"),
        ("\ud800", "malformed"),
    ],
)
def test_each_refusal_gives_its_reason(token, reason):
    with pytest.raises(Unauthorized, match=reason):
        verify(SECRET, "one", token)


@settings(derandomize=True)
@given(st.integers(0, len(WORKER) - 1), st.characters())
def test_no_changed_token_passes(at, character):
    if character != WORKER[at]:
        with pytest.raises(Unauthorized):
            verify(SECRET, "one", WORKER[:at] + character + WORKER[at + 1 :])


@pytest.mark.parametrize("held", ROLES)
@pytest.mark.parametrize("needed", ROLES)
def test_roles(held, needed):
    if held == needed or (held, needed) == ("submitter", "reader") or (held == "admin" and needed != "node"):
        permit(Token("t", held), [], needed)
    else:
        with pytest.raises(Unauthorized, match=f"needs the role {needed}"):
            permit(Token("t", held), [], needed)


def test_a_revoked_token_is_refused_though_it_was_cached():
    permit(verify(SECRET, "one", WORKER), [], "worker")
    with pytest.raises(Unauthorized, match="revoked"):
        permit(verify(SECRET, "one", WORKER), ["fleet"], "worker")


@pytest.mark.parametrize(("role", "id"), [("king", "a"), ("worker", "a.b"), ("worker", "")])
def test_bad_claims_are_not_issued(role, id):
    with pytest.raises(Invalid):
        issue(SECRET, "one", role, id)
