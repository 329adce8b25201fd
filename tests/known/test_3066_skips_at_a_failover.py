from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.timing import _judge_skip
from tallyhouse.drill.audit.truth import Truth
from tallyhouse.drill.records import Fault, JobHistory, Logs, Troubles
from tests.drill.test_overload import PLAN
from tests.known.symptom import known, shows


@known("the audit cannot tell a failover from the overload that may follow it, in which starts are shed")
def test_the_audit_finds_a_start_that_was_skipped_at_a_failover():
    kill, found = Fault(do="kill_node", node="a", whole=True, start=4, lifted=8, end=9), Findings()
    _judge_skip(JobHistory(PLAN.jobs[0], []), 4.1, Truth(PLAN, Logs(), Troubles(faults=[kill])), found)
    assert [row.status for row in found.rounds] == ["skipped"]
    shows(not found.breaches)
