"""A job's definition as a change leaves it, how large an input it allows, and whether a new job fits."""

from collections import Counter
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Invalid
from tallyhouse.model.job import JobSpec
from tallyhouse.model.teams import fits
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import ChangeJob


def changed_spec(spec: JobSpec, call: ChangeJob) -> JobSpec:
    if not call.spec:
        return spec
    if fixed := {"aggregate", "handler", "team", "source"} & call.spec.keys():
        raise Invalid(f"a job's {min(fixed)} cannot be changed; create another job")
    follows_panel = {"fanout": 0} if call.spec.get("panel") else {}
    try:
        changed = msgspec.convert(msgspec.to_builtins(spec.bare) | follows_panel | call.spec, JobSpec)
    except msgspec.ValidationError as error:
        raise Invalid(str(error)) from None
    if changed.need.panel != spec.need.panel:  # its keys' grades would pass for those of the new judges
        raise Invalid("a panel's seats can be changed, but not which tags it has; create another job")
    return replace(changed, aggregate=spec.aggregate)


def fitted(spec: JobSpec, data: bytes) -> JobSpec:
    """With no more seats than the input allows. A restore asks open rounds again, after any update."""
    most = limits.FANNED_INPUT_BYTES // max(len(data), 1)
    if spec.fanout <= most:
        return spec
    if not spec.panel:
        return replace(spec, fanout=most)
    spare = most - len(spec.panel)
    panel = {tag: 1 + seats * spare // spec.fanout for tag, seats in spec.panel.items()}
    return replace(spec, fanout=sum(panel.values()), panel=panel)


def check_input(spec: JobSpec, data: bytes, what: str = "the input") -> None:
    most = limits.INPUT_BYTES if spec.source is None else limits.TASK_BYTES
    if len(data) > most or len(data) * spec.fanout > limits.FANNED_INPUT_BYTES:
        limits.check_size(what, len(data), most)
        limits.check_size(f"{what} times the fan-out", len(data) * spec.fanout, limits.FANNED_INPUT_BYTES)


def check_spec(spec: JobSpec, standing: bytes | None) -> None:
    spec.check_aggregate()
    if standing is not None:
        if spec.every is None:
            raise Invalid("a standing input needs `every`; submit inputs one by one instead")
        check_input(spec, standing)


def delay_of(start_in: float) -> float:
    if not abs(start_in) < 1e9:
        raise Invalid(f"a start {start_in} seconds from now is out of range")
    return max(0.0, start_in)


def job_fits(jobs: Iterable[Job], team: str, format: int) -> bool:
    """Before format 4 deleted jobs count too, and before format 8 there is no reserve."""
    counts = Counter(job.spec.team for job in jobs if format < 4 or job.state != "deleted")
    total = counts.total() + 1
    return fits(counts[team] + 1 if format > 7 else total, total, limits.JOBS)
