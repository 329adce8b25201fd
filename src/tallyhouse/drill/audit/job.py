"""The whole audit of one job."""

from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.ledger import Ledger
from tallyhouse.drill.audit.seals import agreed_seals, check_seal
from tallyhouse.drill.audit.seats import check_seats
from tallyhouse.drill.audit.timing import check_timing
from tallyhouse.drill.audit.truth import Truth
from tallyhouse.drill.records import JobHistory


def audit_job(history: JobHistory, truth: Truth) -> Findings:
    found = Findings()
    for error in history.errors:
        found.broke(7, "a call failed for good", f"job {history.job.number}: {error}")
    seals = agreed_seals(history, found)
    for seal in seals:
        check_seal(history, seal, found)
    ledger = Ledger(history, check_timing(history, seals, truth, found), truth)
    ledger.check_once(found)
    ledger.check_late(found)
    check_seats(ledger, seals, found)
    ledger.measure(found)
    return found
