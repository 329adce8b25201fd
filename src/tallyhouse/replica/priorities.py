"""Keeps a token from getting work done above its highest priority, in a job that another token raised."""

from tallyhouse.errors import Forbidden
from tallyhouse.model.job import JobSpec
from tallyhouse.wire.api import OnBehalf
from tallyhouse.wire.calls import ChangeJob, JobCall, Submit, SubmitMany


def check_priority(caller: OnBehalf, call: JobCall, spec: JobSpec) -> None:
    """It may still read or stop the job, and lower its priority. The front has checked any that it names."""
    most = caller.max_priority
    if most is not None and spec.team == caller.viewer and spec.priority > most and _drives(call):
        raise Forbidden(
            f"the token {caller.token_id} allows a priority of at most {most}, not the job's {spec.priority}"
        )


def _drives(call: JobCall) -> bool:
    if not isinstance(call, ChangeJob):
        return isinstance(call, Submit | SubmitMany)
    only_stops = {"cancelled", "paused", "closed", "deleted"}.issuperset(call.actions)
    return not only_stops and "priority" not in call.spec
