"""Lets a restored cluster take the old one's tokens, workers and relays.

No backup holds a secret. The secret and the CA come from the folder that `init` wrote, and the backup says
only which tokens were issued and revoked. The new cluster has its own id, so the old one's nodes, disks and
stored objects stay foreign to it. Old tickets have good signatures, so it begins in a new epoch, as after a
forced recovery in which no round survived. That also passes over the ids of jobs that came after the backup.
"""

import time
from collections.abc import Collection
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from tallyhouse.backup.file import Tokens
from tallyhouse.backup.survey import Contents, Source
from tallyhouse.catalog.state import Stored
from tallyhouse.config import tokens
from tallyhouse.config.node import NodeConfig, read_secret
from tallyhouse.config.profile import PROFILES, load_profile, write_profile
from tallyhouse.consensus.ballot import EPOCH_SHIFT, least_epoch_at
from tallyhouse.errors import Conflict, Invalid, Unauthorized
from tallyhouse.gateway.epochs import tag_of
from tallyhouse.wire.api import TokenInfo
from tallyhouse.wire.cuts import NO_CUTS, with_cut


def check(source: Source, contents: Contents, old: Path) -> Tokens:
    """That the folder is that of the backup's cluster. Returns the backup's latest word on tokens."""
    admin, cluster = load_profile(old / "admin.toml"), contents.head.cluster
    if admin.cluster != cluster:
        raise Conflict(f"{old} is the folder of cluster {admin.cluster}, and {source} is of {cluster}")
    try:
        tokens.verify(read_secret(old), cluster, admin.token)
    except Unauthorized as error:
        raise Conflict(f"the secret in {old} does not fit its admin.toml: {error}") from None
    contents.tokens = contents.tokens if isinstance(source, Path) else source.tokens
    if contents.tokens is None:
        raise Invalid(f"{source} does not say which tokens were revoked, so its credentials cannot be kept")
    return aged(contents.tokens, time.time())


def aged(old: Tokens, now: float) -> Tokens:
    """The time since they were read counts toward their expiries, or a restore would lengthen their lives."""
    age_s = max(0.0, now - old.read_at)
    listed = [
        each if each.expires_in is None else replace(each, expires_in=max(0.0, each.expires_in - age_s))
        for each in old.listed
    ]
    expired = [each.id for each in listed if each.expires_in == 0]
    return replace(old, listed=listed, revoked=list(dict.fromkeys([*old.revoked, *expired])))


def begin_epoch(contents: Contents) -> int:
    """Returns its first term."""
    least, old_tags = (
        max(least_epoch_at(time.time()), max(contents.epochs) + 1),
        set(map(tag_of, contents.epochs)),
    )
    epoch = next(each for each in count(least) if tag_of(each) not in old_tags)
    for machine in contents.machines.values():
        machine.cuts = with_cut(NO_CUTS, epoch << EPOCH_SHIFT, 0)
    for _, job in contents.jobs:
        job.opened_by_epoch = ()
    return epoch << EPOCH_SHIFT


def admit(old: Tokens, root: Path, nodes: Collection[NodeConfig]) -> Stored:
    """Returns the catalog's start. Each node has the revocations before it has heard from any other.

    A revocation is of an id, so a profile whose usual id is revoked gets another.
    """
    listed = [replace(each, revoked=False) for each in old.listed]
    for node in nodes:
        node.save_view(replace(node.view(), version=1, revoked=old.revoked))
    for name, role in PROFILES.items():
        if name in old.revoked:
            path, id = root / f"{name}.toml", f"{name}-{node.cluster}"
            write_profile(
                path, replace(load_profile(path), token=tokens.issue(node.secret, node.cluster, role, id))
            )
            listed.append(TokenInfo(id=id, role=role, note=path.name))
    return Stored(replace(Stored().view, revoked=old.revoked), tokens={each.id: each for each in listed})
