"""What `map` gives for an input whose seal it will not wait for. It is no round's seal, so its number is 0.

At a timeout, the input's round may be another call's too, even a dead driver's, or still to come from the
job's source, or the job may have no room. At a change of version, the input may have been replaced.
"""

from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import SealRecord

NO_ROUND = 0


def stand_in(job: str, job_id: int, spec: JobSpec, key: str) -> SealRecord:
    """It reads as the seal of an input that was withdrawn before it started."""
    return SealRecord(
        cluster="",
        job=job,
        job_id=job_id,
        round=NO_ROUND,
        key=key,
        question=b"",
        status="short",
        closed_by="exhausted",
        fanout=spec.fanout,
        floor=spec.floor_count,
        quorum=spec.floor_count,
        fresh=0,
        owed=0,
        silent=0,
        failed=0,
        unoffered=spec.fanout,
        late=0,
        started=0.0,
        elapsed=0.0,
        deadline=float(spec.deadline),
        skipped=0,
        eligible=0,
        arrivals=[],
        zones={},
        failures={},
        errors=[],
        result=None,
        names={},
        contributors=b"",
        cancelled=True,
    )
