"""Turns a caller's arguments into what goes on the wire, or says what is wrong with them."""

import time
from collections.abc import Mapping, Sequence
from typing import Any, Literal, Protocol, TypedDict

import msgspec
import numpy as np

from tallyhouse.aggregates import Aggregate, coerce
from tallyhouse.errors import Invalid
from tallyhouse.model.job import JobSpec
from tallyhouse.model.stopping import Until
from tallyhouse.model.teams import QUALIFIER
from tallyhouse.wire.calls import AskAgain


class Settings(TypedDict, total=False):
    """What can be changed on a running job. JobSpec has the defaults."""

    fanout: int
    seats_per_worker: int
    panel: Mapping[str, int] | None
    deadline: float
    version: str | None
    needs: Sequence[str]
    quorum: float
    floor: float
    every: float | None
    late: Literal["auto", "carry", "refuse"]
    late_window: float
    late_share: float
    close: Literal["auto", "quorum", "deadline", "decided"]
    grace: float
    keep: float | None
    keep_contributors: float | None
    keep_values: bool
    priority: int
    weight: float
    attempts: int
    rate: float | None
    patience: float | None
    task_timeout: float | None
    keep_inputs: bool
    budget: Mapping[str, float] | None
    wave: int | None
    until: Until | None


class Source(Protocol):
    """A job, from either client."""

    @property
    def name(self) -> str: ...
    @property
    def spec(self) -> JobSpec: ...


class Definition(Settings, total=False):
    handler: str
    aggregate: Aggregate | Mapping[str, Any]
    source: Source | str | None


def make_spec(definition: Mapping[str, Any]) -> JobSpec:
    missing = [field.name for field in msgspec.structs.fields(JobSpec) if field.required]
    missing += [] if definition.get("panel") is not None else ["fanout"]
    if missing := [name for name in missing if name not in definition]:
        raise Invalid(f"the job's definition lacks {', '.join(missing)}; to attach, give only its name")
    try:
        return msgspec.convert(plain({**definition, "aggregate": coerce(definition["aggregate"])}), JobSpec)
    except ValueError as error:
        raise Invalid(f"bad job definition: {error}") from None


def plain(settings: Mapping[str, Any]) -> dict[str, Any]:
    if isinstance(getattr(source := settings.get("source"), "spec", None), JobSpec) and source:
        settings = {**settings, "source": f"{source.spec.team}{QUALIFIER}{source.name}"}
    builtins: dict[str, Any] = msgspec.to_builtins(dict(settings), enc_hook=_unwrap)
    return builtins


def _unwrap(value: object) -> object:
    if not isinstance(value, np.generic):
        raise Invalid(f"a job's setting cannot be a {type(value).__name__}")
    return value.item()


def check_retry(retry: AskAgain) -> AskAgain:
    if isinstance(retry, str) and retry != "thin":
        raise Invalid(f"retry must be True, False or 'thin', not {retry!r:.80}")
    return retry if retry == "thin" else bool(retry)


def seconds_until(unix_time: float) -> float:
    """Only a duration crosses the wire, so the nodes' wall clocks don't matter."""
    return max(0.0, unix_time - time.time())
