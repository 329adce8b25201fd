"""What this release speaks and reads.

The numbers come from one sequence. A release takes the next, and gives it to each format and protocol that it
changes. So one mark says of a field when it came, wherever that field is stored or sent: see older.py.
"""

from msgspec import Struct

from tallyhouse.errors import Invalid

RELEASE = "0.9.1"

SHARD_FORMAT = 10  # of entries and snapshots. A release reads every earlier one.
CATALOG_FORMAT = 9  # likewise
LINK_PROTOCOL = 10  # between nodes
OLDEST_LINK_PROTOCOL = 10  # that of the release before, from 10 on
CLIENT_PROTOCOL = 10  # from drivers and the command line
OLDEST_CLIENT_PROTOCOL = 10  # likewise, or an earlier one

NEWEST = max(SHARD_FORMAT, CATALOG_FORMAT, LINK_PROTOCOL, CLIENT_PROTOCOL)
FIRST_KEPT_FORMAT = 10  # a shard stays on this or a later one until it is told to switch
INCOMPATIBLE = "incompatible versions"  # begins each refusal for that cause


class NewerFormatError(Invalid):
    """Only a later release can read the data."""


class Formats(Struct, frozen=True):
    shard: int = 0
    catalog: int = 0

    def __str__(self) -> str:
        return f"shard format {self.shard} and catalog format {self.catalog}"

    def covers(self, other: "Formats") -> bool:
        return self.shard >= other.shard and self.catalog >= other.catalog


UNKNOWN_FORMATS = Formats()


class Release(Struct, frozen=True):
    name: str
    formats: Formats  # the newest that it reads


OWN_RELEASE = Release(RELEASE, Formats(SHARD_FORMAT, CATALOG_FORMAT))


def newest_of(*formats: Formats) -> Formats:
    shard = max((each.shard for each in formats), default=0)
    return Formats(shard, max((each.catalog for each in formats), default=0))


def check_format(whose: str, number: int, newest: int) -> None:
    if number not in range(1, newest + 1):
        raise NewerFormatError(
            f"{whose} data has format {number}, and release {RELEASE} reads up to {newest}: upgrade it"
        )


def outdated(node: str, release: Release, in_force: Formats) -> str:
    """Why the node can have no part in the cluster, or ""."""
    if release.formats.covers(in_force):
        return ""
    return (
        f"{INCOMPATIBLE}: node {node} runs release {release.name}, and the cluster has switched to "
        f"{in_force}; upgrade node {node}"
    )
