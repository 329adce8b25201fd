"""The table of operations, from which both the server and its OpenAPI description are made."""

from collections.abc import Sequence
from typing import Any, NamedTuple
from urllib.parse import parse_qs, unquote

import msgspec

from tallyhouse.errors import Invalid, NotFound
from tallyhouse.model.audit import AuditEvent
from tallyhouse.model.disk_usage import DiskUsage
from tallyhouse.model.explaining.explain import Explanation
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.explaining.seats import Seat
from tallyhouse.model.explaining.timeline import Timeline
from tallyhouse.model.export import Contribution
from tallyhouse.model.job import JobInfo
from tallyhouse.web import batches, blobs, health, jobs, metrics, seals, tables
from tallyhouse.web import shapes as s
from tallyhouse.web.batch_shapes import Batch, NewBatch
from tallyhouse.web.replies import BINARY, EVENTS, JSON, Refused
from tallyhouse.wire.api import Capacity, Live, Status

TEXT = "text/plain; charset=utf-8"
JOB = "/v1/jobs/{job}"
ROUND = JOB + "/rounds/{round}"


class Route(NamedTuple):
    method: str
    path: str
    role: str | None  # None needs no token
    operation: jobs.Operation  # returns bytes, something to encode as JSON, or None once it has replied
    reply: Any = str
    query: type = s.Strict
    body: type | None = None  # an operation reads `bytes` for itself
    media: str = JSON

    @property
    def path_shape(self) -> type:
        shapes = {"{blob}": s.BlobPath, "{round}": s.RoundPath, "{key}": s.KeyPath, "{job}": s.JobPath}
        return next((shape for part, shape in shapes.items() if part in self.path), s.Strict)

    def arguments(self, raw_path: str, raw_query: str) -> tuple[Any, Any]:
        """The path's and the query's values, as their shapes."""
        if not (raw_path + raw_query).isascii():
            raise Invalid("the URL must be percent-encoded")
        pairs = zip(self.path.split("/"), raw_path.split("/"), strict=True)
        try:
            path = {name[1:-1]: _unescaped(text) for name, text in pairs if "{" in name}
            given = parse_qs(raw_query, keep_blank_values=True, errors="strict")
            query = {name: each if name == "tags" or each[1:] else each[0] for name, each in given.items()}
            return (
                msgspec.convert(path, self.path_shape, strict=False),
                msgspec.convert(query, self.query, strict=False),
            )
        except ValueError as error:
            raise Invalid(f"bad URL: {error}") from None


API = (
    Route("GET", "/v1/jobs", "reader", jobs.list_jobs, list[JobInfo]),
    Route("PUT", JOB, "submitter", jobs.create_job, JobInfo, body=s.NewJob),
    Route("GET", JOB, "reader", jobs.get_job, JobInfo, s.JobQuery),
    Route("PATCH", JOB, "submitter", jobs.change_job, JobInfo, s.JobQuery, s.JobChange),
    Route("DELETE", JOB, "submitter", jobs.delete_job, JobInfo, s.JobQuery),
    Route("POST", JOB + "/cancel", "submitter", jobs.cancel_inputs, JobInfo, s.JobQuery, s.Cancel),
    Route("POST", JOB + "/trim", "submitter", jobs.trim_job, JobInfo, s.JobQuery, s.Trim),
    Route("POST", JOB + "/rounds", "submitter", seals.submit, s.Submitted, s.WaitQuery, s.NewRound),
    Route("POST", JOB + "/batch", "submitter", batches.submit_batch, Batch, s.JobQuery, NewBatch),
    Route("GET", JOB + "/rounds", "reader", seals.list_seals, s.Page, s.SealsQuery),
    Route("POST", JOB + "/answers", "reader", seals.list_answers, s.Answers, s.PageQuery, s.Place),
    Route("GET", JOB + "/events", "reader", seals.stream_seals, str, s.StreamQuery, media=EVENTS),
    Route(
        "GET",
        JOB + "/table",
        "reader",
        tables.get_table,
        tables.RoundRows | tables.SeatRows,
        tables.TableQuery,
    ),
    Route("GET", JOB + "/keys/{key}", "reader", seals.get_seal_of_key, s.Seal, s.KeyQuery),
    Route("GET", JOB + "/latest-short", "reader", seals.explain_latest_short, Explanation, s.JobQuery),
    Route("GET", ROUND + "/progress", "reader", seals.get_progress, Progress, s.JobQuery),
    Route("GET", ROUND, "reader", seals.get_seal, s.Seal, s.WaitQuery),
    Route("GET", ROUND + "/explanation", "reader", seals.explain_seal, Explanation, s.JobQuery),
    Route(
        "GET",
        ROUND + "/contributors",
        "reader",
        seals.list_contributors,
        list[Contribution],
        s.ContributorsQuery,
    ),
    Route("GET", ROUND + "/timeline", "reader", seals.get_timeline, Timeline, s.JobQuery),
    Route("GET", ROUND + "/seats", "reader", seals.list_seats, list[Seat], s.JobQuery),
    Route("GET", ROUND + "/input", "reader", seals.get_input, s.Input, s.JobQuery),
    Route("GET", ROUND + "/export", "reader", seals.export_seal, s.Export, s.ExportQuery),
    Route("POST", JOB + "/blobs", "submitter", blobs.put_blob, dict[str, Any], s.JobQuery, bytes),
    Route("GET", JOB + "/blobs/{blob}", "reader", blobs.get_blob, str, s.JobQuery, media=BINARY),
    Route("GET", JOB + "/blobs/{blob}/value", "reader", blobs.get_blob_value, s.Loaded, s.JobQuery),
    Route("GET", "/v1/live", "reader", health.count_live, Live, s.LiveQuery),
    Route("GET", "/v1/capacity", "reader", health.get_capacity, Capacity, health.CapacityQuery),
    Route("GET", "/v1/audit", "reader", health.get_audit, list[AuditEvent], health.AuditQuery),
    Route("GET", "/v1/du", "reader", health.get_disk_usage, DiskUsage),
    Route("PATCH", "/v1/cluster", "admin", health.set_cluster, health.Settings, body=health.Settings),
    Route("GET", "/v1/status", "reader", health.get_status, Status),
    Route("GET", "/v1/overview", "reader", health.get_overview, s.Overview),
    Route("GET", "/metrics", "reader", metrics.get_metrics, media=metrics.MEDIA),
    Route("GET", "/healthz", None, health.check_health, media=TEXT),
    Route("GET", "/readyz", None, health.check_ready, media=TEXT),
)


def fixed(path: str, media: str, content: bytes) -> Route:
    """A file that anyone may have."""

    async def get_file(_: object) -> bytes:
        return content

    return Route("GET", path, None, get_file, media=media)


def choose(routes: Sequence[Route], method: str, raw_path: str) -> Route:
    parts = raw_path.split("/")
    found = {route.method: route for route in routes if _fits(route.path.split("/"), parts)}
    if not found:
        raise NotFound("there is no such path; /openapi.json lists them")
    if method not in found:
        allowed = ", ".join(found)
        raise Refused(Invalid(f"this path takes {allowed}"), 405, Allow=allowed)
    return found[method]


def _unescaped(part: str) -> str:
    """Browsers take `.` and `..` out of a path, however they are encoded, so a tab may follow those."""
    text = unquote(part, errors="strict")
    return text[:-1] if text in (".\t", "..\t") else text


def _fits(pattern: list[str], parts: list[str]) -> bool:
    return len(pattern) == len(parts) and all(a == b or "{" in a for a, b in zip(pattern, parts, strict=True))
