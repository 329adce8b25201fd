"""Makes a handler's OpenTelemetry spans children of the span in which its input was submitted."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from importlib.util import find_spec

from tallyhouse.model.notes import Meta


@contextmanager
def joined(meta: Meta) -> Iterator[None]:
    if "traceparent" not in meta or not _is_installed():
        yield
        return
    from opentelemetry import context
    from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

    token = context.attach(TraceContextTextMapPropagator().extract(meta, context.get_current()))
    try:
        yield
    finally:
        context.detach(token)


@cache
def _is_installed() -> bool:
    return bool(find_spec("opentelemetry") and find_spec("opentelemetry.trace"))
