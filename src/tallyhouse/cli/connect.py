"""How the job commands reach a cluster."""

from collections.abc import Iterator
from contextlib import contextmanager

from tallyhouse.client.sync import Client, Job, connect
from tallyhouse.errors import NotFound, Unavailable

TIMEOUT_S = 10.0


@contextmanager
def connected(profile: str | None) -> Iterator[Client]:
    try:
        with connect(profile, timeout=TIMEOUT_S) as client:
            yield client
    except TimeoutError as error:
        raise Unavailable(f"{error}. Check the profile, and see `tallyhouse status`") from None


def attach(client: Client, name: str) -> Job:
    try:
        return client.job(name)
    except NotFound:
        raise NotFound(f"there is no job {name!r}. See `tallyhouse job list`, or `job create`") from None
