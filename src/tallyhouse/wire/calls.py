"""Calls that a replica answers. Each docstring names the reply. All are safe to repeat."""

import os
import time
from typing import Any, Literal

from msgspec import Struct

from tallyhouse.consensus.service import MemberStatus
from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import SealRecord


class Call(Struct, tag=True, kw_only=True, forbid_unknown_fields=True):
    pass


class JobCall(Call, kw_only=True):
    job: int  # the id that the catalog gave it


class CreateJob(JobCall, kw_only=True):
    """JobInfo. Conflict if the job exists and the spec is neither its first nor its current one."""

    name: str
    spec: JobSpec
    input: bytes | None = None  # the standing input
    start_in: float = 0.0  # seconds to a periodic job's first start
    paused: bool = False


class Submit(JobCall, kw_only=True):
    """int: the round's number. A key that is already there gives its round, or Conflict for another input."""

    input: bytes
    request: bytes  # unique, and the same in each retry
    key: str | None = None
    after: int | None = None  # Conflict unless this is the job's highest round so far


def new_request() -> bytes:
    """An id for a Submit. A shard need not look in its history for one that sorts after all before it."""
    return time.time_ns().to_bytes(8) + os.urandom(12)


class ChangeJob(JobCall, kw_only=True):
    """JobInfo. Closing lets open rounds finish and drops queued inputs. Deleting also drops history."""

    client: bytes  # random for each client
    serial: int  # rises with each of its changes, so that a delayed retry cannot undo a later one
    input: bytes | None = None
    spec: dict[str, Any] = {}  # JobSpec fields to change, as builtins; not aggregate or handler
    state: Literal["running", "paused", "closed", "deleted"] | None = None
    start_in: float | None = None  # seconds to the next periodic start
    start_at: float | None = None  # or its time on the shard's clock, which no delay on the way can shift


class DescribeJob(JobCall, kw_only=True):
    """JobInfo, no older than the call."""


class ReadSeals(JobCall, kw_only=True):
    """Seals: the rounds after `after`, as soon as there is one; none if `wait` seconds pass first.

    A follower answers with what it already has, or else NotLeader. Expired names the oldest round kept.
    """

    after: int
    limit: int = 256
    wait: float = 0.0  # at most limits.WAIT_S


class Seals(Struct, array_like=True):
    seals: list[SealRecord]
    ended: bool  # the job is closed, and has no round after these


class ReadDetail(JobCall, kw_only=True):
    """model.seal.Detail of a sealed round. A follower answers if it has the round, or else NotLeader."""

    round: int
    names: bool = True
    values: bool = False


class ReadClock(Call, kw_only=True):
    """float: the shard's clock as the call arrives."""


class ListJobs(Call, kw_only=True):
    """list[JobInfo] of one shard, from its leader."""


class Recall(Call, kw_only=True):
    """bytes: a 32-bit outcome for each wire.mesh.RESULT row, whose origin must have been retired."""

    rows: bytes


class ReplicaState(Call, kw_only=True):
    """ReplicaStatus, from any replica."""


class ReplicaStatus(Struct, kw_only=True):
    group: int
    member: MemberStatus
    whole: bool = True  # its history has no gaps
    alarm: str = ""
    jobs: int = 0  # that are not closed
    load: float = 0.0  # seats a second that its jobs ask for
    counters: dict[str, float] = {}  # totals since the process started


class ForceRecover(Call, kw_only=True):
    """None. The operator's command: go on from the replicas that can be reached."""


class AbandonGaps(Call, kw_only=True):
    """bool: whether it had any. The operator's command: give up history that no peer within reach has."""


ShardCall = (
    CreateJob
    | Submit
    | ChangeJob
    | DescribeJob
    | ReadSeals
    | ReadDetail
    | ListJobs
    | Recall
    | AbandonGaps
    | ReadClock
)
ReplicaCall = ReplicaState | ForceRecover
