"""No flood of events hides what a token did."""

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.catalog.service import CatalogService
from tallyhouse.model import audit
from tallyhouse.model.audit import SEVERAL, Author
from tallyhouse.model.view import GROUPS
from tallyhouse.wire.api import IssueToken, ReadAudit
from tests.rounds.test_inputs import Log
from tests.teams.test_reserves import restored


@pytest.fixture(autouse=True)
def small_log(monkeypatch):
    monkeypatch.setattr(audit, "MOST_EVENTS", 20)


def flooded(format, restarts_at=0):
    log = Log(100, format)
    log.change(1, state="paused", author=Author("mate", 1.0))
    log.change(2, state="deleted", author=Author("rogue", 2.0))
    for job in range(3, 101):
        log.change(job, state="paused", author=Author("rogue", float(job)))
        log.change(job, spec={("fanout", "weight")[job % 2]: 2}, author=Author("rogue", float(job)))
        if job == restarts_at:
            log.machine = restored(log.machine)
    return log.machine.jobs.audit.events


def test_a_token_pushes_out_neither_its_own_rare_action_nor_a_team_mates():
    events = flooded(8)
    assert events == flooded(8, restarts_at=50)
    told = {(each.token, each.action, each.subject): each for each in events}
    assert ("mate", "paused", "job-1") in told and ("rogue", "deleted", "job-2") in told
    assert told["rogue", "paused", SEVERAL].first == told["rogue", "changed", SEVERAL].first == 3.0
    assert (len(events), sum(each.count for each in events)) == (22, 2 + 2 * 98)


def test_older_entries_drop_the_oldest_as_they_did():
    assert [each.job for each in flooded(7, restarts_at=50)] == sorted(2 * list(range(91, 101)))


@pytest.mark.parametrize(("format", "counted"), [(6, 20), (7, 50)])
def test_the_catalogs_log(format, counted):
    service = CatalogService()
    for number in range(50):
        issue = IssueToken(id=f"t{number}", role="reader", author=Author("admin", float(number)))
        service.apply(encode((format, [issue])), 0)
        service.restore(service.snapshot()(), 0)
    assert sum(each.count for each in service.catalog.audit.events) == counted


def test_a_reader_may_ask_for_all_that_the_groups_keep():
    call = ReadAudit(limit=2 * 2048 * GROUPS)
    assert decode(encode(call), type=ReadAudit) == call


def test_a_full_log_makes_room_without_going_through_its_events(monkeypatch):
    def looks(most):
        monkeypatch.setattr(audit, "MOST_EVENTS", most)
        log, looked, deed_of = audit.AuditLog([]), [], audit._deed
        with monkeypatch.context() as patched:
            for action in "created", "resumed":
                for job in range(1, most + 1):
                    log.record(Author("admin", 1.0), action, f"job-{job}", job=job)
            patched.setattr(audit, "_deed", lambda event: looked.append(event) or deed_of(event))
            for job in range(most + 1, most + 11):
                log.record(Author("admin", 2.0), "resumed", f"job-{job}", job=job)
        return len(looked)

    assert looks(200) == looks(20)
