"""How commands reach a cluster."""

from collections.abc import Iterator
from contextlib import contextmanager

from tallyhouse.client.sync import Client, Job, connect
from tallyhouse.config.profile import ProfileSource
from tallyhouse.errors import NotFound, Unavailable

TIMEOUT_S = 10.0
ADVICE = ". Check the profile, and see `tallyhouse status`"


@contextmanager
def connected(profile: ProfileSource, node: str | None = None, advice: str = ADVICE) -> Iterator[Client]:
    try:
        with connect(profile, node=node, timeout=TIMEOUT_S) as client:
            yield client
    except TimeoutError as error:
        raise Unavailable(f"{error}{advice}") from None


def attach(client: Client, name: str) -> Job:
    try:
        return client.job(name)
    except NotFound:
        raise NotFound(f"there is no job {name!r}. See `tallyhouse job list`, or `job create`") from None
