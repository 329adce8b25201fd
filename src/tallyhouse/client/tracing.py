"""Adds the caller's OpenTelemetry span to an input's `meta`."""

import sys

from tallyhouse import limits
from tallyhouse.model.notes import Meta, checked_meta, meta_bytes


def meta_to_send(given: object) -> Meta | None:
    """A `traceparent` of the caller's own wins, and so does `meta` that leaves no room for one."""
    meta = {} if given is None else checked_meta(given)
    if "opentelemetry.trace" in sys.modules and "traceparent" not in meta:  # or else no span has begun
        from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

        traced = dict(meta)
        TraceContextTextMapPropagator().inject(traced)
        if len(traced) <= limits.NOTE_NAMES and meta_bytes(traced) <= limits.META_BYTES:
            meta = traced
    return meta or None
