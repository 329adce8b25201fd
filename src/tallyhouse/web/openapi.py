"""Describes the routes in OpenAPI 3.1."""

import inspect
from typing import Any

import msgspec

from tallyhouse.model.job import JobInfo
from tallyhouse.web.replies import BINARY, EVENTS, JSON
from tallyhouse.web.routes import API, Route
from tallyhouse.web.shapes import Problem

_REFUSALS = {
    400: "The request is malformed. Sending it again cannot help.",
    401: "The token is missing, wrong or revoked.",
    403: "The token's role may not do this.",
    404: "There is no such job, or the round has not sealed.",
    408: "The body came too slowly.",
    409: "The request disagrees with what is there, or the job is closed.",
    410: "The round or its contributors are past the job's retention.",
    412: "The job has changed since the ETag in If-Match was given. Nothing was changed.",
    413: "The request or its reply is over a limit.",
    428: "The request could undo a later one, so it needs If-Match.",
    429: "New work was refused for lack of capacity or disk. Nothing was changed.",
    500: "A stored object is missing or damaged.",
    503: "This node cannot answer now. Try again, on another node if there is one.",
}
_RESUME = {"name": "Last-Event-ID", "in": "header", "required": False, "schema": {"type": "string"}}
_MATCH = {
    "name": "If-Match",
    "in": "header",
    "description": "The job's ETag, or `*` if any state will do. A submit needs it only with `replace`.",
    "schema": {"type": "string"},
}
_TAG = {
    "ETag": {"description": "For If-Match. A submit gives it if it had one.", "schema": {"type": "string"}}
}

Schemas = dict[Any, dict[str, Any]]


def describe() -> dict[str, Any]:
    used = {kind: None for r in API for kind in (Problem, r.reply, r.body, r.path_shape, r.query) if kind}
    refs, named = msgspec.json.schema_components(used, ref_template="#/components/schemas/{name}")
    schemas: Schemas = dict(zip(used, refs, strict=True))
    for kind in {kind for route in API for kind in (route.path_shape, route.query)}:
        schemas[kind] = named.pop(kind.__name__)
    named["MemberStatus"]["properties"]["contact_age"]["type"] = ["number", "null"]  # JSON has no infinity
    paths: dict[str, dict[str, Any]] = {}
    for route in API:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Tallyhouse", "version": "1", "description": "Times are in seconds."},
        "paths": paths,
        "components": {"schemas": named, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


def _operation(route: Route, schemas: Schemas) -> dict[str, Any]:
    def content(kind: Any, media: str = JSON) -> dict[str, Any]:
        return {media.partition(";")[0]: {"schema": schemas[kind]}}

    refusals = {str(n): {"description": _REFUSALS[n], "content": content(Problem)} for n in _statuses(route)}
    parameters = [
        {"name": name, "in": where, "required": where == "path", "schema": schema}
        for where, kind in (("path", route.path_shape), ("query", route.query))
        for name, schema in schemas[kind]["properties"].items()
    ]
    if route.role == "submitter":
        parameters.append(_MATCH | {"required": route.reply is JobInfo and route.method != "PUT"})
    done = {"description": "Done.", "content": content(route.reply, route.media)}
    has_tag = route.role == "submitter" or route.reply is JobInfo
    operation: dict[str, Any] = {
        "operationId": route.operation.__name__,
        "description": inspect.getdoc(route.operation),
        "security": [{"token": [route.role]}] if route.role else [],
        "parameters": [*parameters, _RESUME] if route.media == EVENTS else parameters,
        "responses": {"200": done | ({"headers": _TAG} if has_tag else {})} | refusals,
    }
    if route.body:
        operation["requestBody"] = {
            "required": True,
            "content": {BINARY: {}} if route.body is bytes else content(route.body),
        }
    return operation


def _statuses(route: Route) -> list[int]:
    statuses = [400, 503]
    statuses += [401, 403] if route.role else []
    statuses += [404, 409, 410, 413] if "{job}" in route.path else []
    statuses += [408, 429] if route.body else []
    statuses += [412, 428] if route.role == "submitter" else []
    statuses += [500] if "{blob}" in route.path else []
    return sorted(statuses)
