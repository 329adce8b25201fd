"""A cluster with tokens for any team, and workers for them."""

import contextlib

from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.client.background import Background
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.wire.api import IssueToken


def profile_of(cluster, role, team="", **claims):
    """It is also `cluster.profile(id_of(role, team))`."""
    path = cluster.dir / f"{id_of(role, team)}.toml"
    if not path.exists():
        admin = load_profile(cluster.profile("admin"))
        with th.connect(admin) as client:
            token = client.call(IssueToken(id=id_of(role, team), role=role, team=team, **claims), str)
        write_profile(path, replace(admin, token=token))
    return path


def id_of(role, team):
    return f"{role}-of-{'all' if team == '*' else team or 'none'}"


@contextlib.contextmanager
def workers(cluster, team, count, handlers, version=None, **options):
    loop = Background()
    try:
        for number in range(count):
            worker = th.Worker(profile_of(cluster, "worker", team), name=f"{team}-{number}", **options)
            for name, handler in handlers.items():
                worker.handler(name, version=version)(handler)
            loop.start(worker.serve())
        yield
    finally:
        loop.stop()


def answering(value):
    async def answer(task):
        return value

    return answer
