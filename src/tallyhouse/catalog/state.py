"""The catalog's replicated state, and what each command does to it."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.catalog import layout
from tallyhouse.catalog.commands import (
    FORMAT,
    Adopt,
    ClaimFounding,
    Command,
    CountDown,
    Listing,
    Mark,
    Measured,
    NoteTokens,
    NoteUse,
    Reconcile,
    Relist,
    Reshape,
    Weigh,
)
from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import Conflict, Invalid, NotFound, Overloaded, Stale, Unauthorized, Unavailable
from tallyhouse.formats.numbers import UNKNOWN_FORMATS, Formats, newest_of
from tallyhouse.model.audit import AuditEvent, AuditLog
from tallyhouse.model.job import JobSpec
from tallyhouse.model.teams import fits, listed_name, own_name
from tallyhouse.model.view import NodeInfo, View
from tallyhouse.wire.api import (
    UNKNOWN_ROLE,
    AddNode,
    FinalizeUpgrade,
    IssueToken,
    ListTokens,
    OpenJob,
    ReadView,
    RemoveNode,
    RevokeToken,
    SetCluster,
    SetStore,
    SetZones,
    TokenInfo,
    ViewChange,
)

TOKENS = 10_000
GONE_NAMES = 10_000
TRIAL_JOBS = 5  # new jobs that are taken to weigh as much, together, as the largest excess
LAST_JOB = 0xFEFFFFFF  # a higher id would start its records' keys as a drop order does

_Authored = OpenJob | ViewChange | SetStore | FinalizeUpgrade | IssueToken | RevokeToken


def weight_of(spec: JobSpec) -> int:
    """Seats an hour: a whole number, so that sums are the same on every replica."""
    return math.ceil(3600 * (spec.fanout + limits.ROUND_SEATS) / (spec.every or spec.deadline))


class Stored(Struct):
    """Only `jobs` and `tokens` change in place, so a shallow copy of those two makes a snapshot."""

    view: View = View(-1, {}, [])
    last_job: int = 0
    jobs: dict[str, Listing] = {}
    tokens: dict[str, TokenInfo] = {}
    founders: dict[int, dict[str, bytes]] = {}  # by shard and node: the nonce that claimed it, if any
    excess: dict[int, int] = {}  # by shard: its measured load, less its jobs' weights
    last_deleted: int | None = None  # no job with a higher id has gone. None until a create first has `seen`.
    unlisted: list[int] = []  # shards that may have jobs whose names a forced recovery lost
    audit: list[AuditEvent] = []  # as of the snapshot; `Catalog.audit` is current
    issues: dict[str, bytes] = {}  # by token id: the request that issued it
    formats: Formats = UNKNOWN_FORMATS  # in force, once the first leader has logged its own
    gone: dict[str, int] = {}  # by name: its last job, if that is deleted; the oldest first


class Catalog:
    def __init__(self, stored: Stored) -> None:
        self.stored = stored
        self.format = FORMAT  # of the entry that is being applied
        self.audit = AuditLog(stored.audit)
        self._loads: Counter[int] = Counter()  # by shard
        self._counts: Counter[int] = Counter()
        self._team_counts: Counter[tuple[int, str]] = Counter()
        for job in stored.jobs.values():
            self._tally(job, 1)

    def follow_format(self, version: int) -> None:
        self.format, self.audit.keeps_totals = version, version > 6

    def apply(self, command: Command) -> Any:
        """The reply. A command that raises has changed nothing that a caller can see."""
        stored, view = self.stored, self.stored.view
        self._check_author(command)
        match command:
            case OpenJob():
                return stored.jobs.get(command.name) or self._create(command)
            case Mark():
                return self._mark(command)
            case Weigh():
                if job := self._find(command.name, command.job):
                    self._loads[job.shard] += command.load - job.load
                    stored.jobs[job.name] = replace(job, load=command.load)
            case Measured():
                stored.excess = {
                    shard: max(0, load - self._loads[shard]) for shard, load in command.loads.items()
                }
            case Relist():
                for job in command.jobs:
                    stored.last_job = max(stored.last_job, job.id)
                    if stored.jobs.setdefault(job.name, job) is job:
                        self._tally(job, 1)
            case Reconcile():
                return self._reconcile(command)
            case ReadView():
                return view
            case Adopt() if command.view.version > view.version:
                self._adopt(command)
            case Reshape() if command.view.version == view.version + 1:
                self._take(command.view)
            case ClaimFounding():
                return self._claim(command)
            case AddNode() | RemoveNode() | SetZones() | SetCluster() if _is_late(command.seen, view):
                return view.version
            case AddNode(replicas=True) if self.format > 8 and layout.has_one_copy(view):
                raise Conflict(f"no node that holds replicas can be added: {layout.ONE_COPY}")
            case AddNode():
                info = NodeInfo(command.address, command.replicas, joined=command.joined, zone=command.zone)
                self._set_view(layout.add(view, command.name, info))
                self.audit.record(command.author, "added node", command.name)
            case RemoveNode():
                self._set_view(layout.remove(view, command.name))
                self.audit.record(command.author, "removed node", command.name)
            case SetZones():
                self._set_view(layout.set_zones(view, command.zones))
                for name in command.zones:
                    self.audit.record(command.author, "set the zone of node", name)
            case SetCluster():
                self._set_view(replace(view, version=view.version + 1, **command.settings))
                for name in command.settings:
                    self.audit.record(command.author, "set the cluster's", name.replace("_", "-"))
            case FinalizeUpgrade() if not stored.formats.covers(command.formats):
                self._finalize(command)
            case SetStore() if command.store != view.store:
                self._set_store(command)
            case IssueToken():
                self._issue(command)
            case NoteTokens():
                for token in command.tokens:
                    stored.tokens.setdefault(token.id, token)
            case NoteUse():
                for id in stored.tokens.keys() & command.ids:
                    stored.tokens[id] = replace(stored.tokens[id], last_used=command.time)
            case CountDown():
                self._count_down(command.left)
            case ListTokens():
                revoked = set(view.revoked)
                return [replace(token, revoked=token.id in revoked) for token in stored.tokens.values()]
            case RevokeToken() if command.id not in view.revoked:
                self._revoke(command.id)
                self.audit.record(command.author, "revoked token", command.id, stored.tokens[command.id].team)
        return None

    def _check_author(self, command: Command) -> None:
        """Its token was good when it arrived, but an earlier command in the log may have revoked it."""
        author = command.author if isinstance(command, _Authored) and self.format > 8 else None
        if author and author.token in self.stored.view.revoked:
            raise Unauthorized(f"the token {author.token} has been revoked, or has expired")

    def _adopt(self, adopt: Adopt) -> None:
        stored = self.stored
        self._take(adopt.view)
        stored.tokens = {token.id: token for token in adopt.tokens} | stored.tokens
        if adopt.gap:
            stored.last_job = stored.last_deleted = min(stored.last_job + adopt.gap, LAST_JOB)
            stored.unlisted = list(range(1, len(adopt.view.groups)))
            for id in adopt.view.revoked:
                stored.tokens.setdefault(id, TokenInfo(id=id, role=UNKNOWN_ROLE))

    def _take(self, view: View) -> None:
        """A shard that is laid out afresh has new founders."""
        stored, born = self.stored, self.stored.view.born
        stored.founders = {
            g: nodes for g, nodes in stored.founders.items() if view.born.get(g) == born.get(g)
        }
        self._set_view(view)

    def _set_view(self, view: View) -> None:
        """No view takes the formats back, not even one that a forced recovery has found."""
        stored = self.stored
        stored.formats = newest_of(stored.formats, view.formats)
        stored.view = replace(view, formats=stored.formats)

    def _finalize(self, call: FinalizeUpgrade) -> None:
        """The new view has each shard switch. The first formats need none, as the shards begin on them."""
        stored = self.stored
        is_switch = stored.formats != UNKNOWN_FORMATS
        stored.formats = newest_of(stored.formats, call.formats)
        if is_switch:
            self._set_view(replace(stored.view, version=stored.view.version + 1))
            self.audit.record(call.author, "finalized the upgrade to", str(stored.formats))

    def _set_store(self, call: SetStore) -> None:
        view = self.stored.view
        if view.store != call.instead_of or not call.store:
            raise Conflict(
                f"the cluster's store is {view.store or 'not set'}; to move it, stop its jobs, copy its "
                "objects, and add --store-moved"
            )
        self._set_view(replace(view, version=view.version + 1, store=call.store))
        self.audit.record(call.author, "set the store to", call.store)

    def _reconcile(self, found: Reconcile) -> list[Listing]:
        stored, superseded = self.stored, []
        stored.unlisted = [shard for shard in stored.unlisted if shard != found.shard or found.has_more]
        for job in found.jobs:
            stored.last_job = max(stored.last_job, job.id)
            listed = stored.jobs.get(job.name)
            if listed and listed.id > job.id:
                superseded.append(job)
            elif not listed or listed.id < job.id:
                if listed:
                    superseded.append(listed)
                    self._tally(listed, -1)
                stored.jobs[job.name] = job
                self._tally(job, 1)
        return superseded

    def _create(self, call: OpenJob) -> Listing | int:
        stored = self.stored
        if stored.unlisted:
            raise Unavailable(f"a forced recovery has yet to list the jobs of shard {stored.unlisted[0]}")
        if call.spec is None:
            raise NotFound(f"there is no job {own_name(call.name)!r}; give its definition to create it")
        if call.follows not in (None, stored.gone.get(call.name, 0)):
            raise Stale(f"the last job named {own_name(call.name)!r} is not the one that the call names")
        if call.seen is not None:
            if stored.last_deleted is None:
                stored.last_deleted = stored.last_job
            if not stored.last_deleted <= call.seen <= stored.last_job:
                return stored.last_job
        shards = [
            shard
            for shard in self._shards_for(call.name, call.spec)
            if shard not in stored.view.founding and self._has_room(shard, call.spec.team)
        ]
        if not shards or stored.last_job == LAST_JOB:
            if call.seen is not None:  # or a late copy could make the job that was refused
                stored.last_job = stored.last_deleted = min(stored.last_job + 1, LAST_JOB)
            which = "every shard" if call.spec.source is None else "its source's shard"
            raise Overloaded(f"{which} has its limit of {limits.JOBS:,} jobs; delete some, or add nodes")
        shard = min(shards, key=lambda shard: (shard in call.unreached, self._burden(shard)))
        self._expect_excess(shard)
        stored.last_job += 1
        job = stored.jobs[call.name] = Listing(
            name=call.name,
            id=stored.last_job,
            shard=shard,
            spec=call.spec,
            load=weight_of(call.spec),
            first=call,
        )
        self._tally(job, 1)
        return job

    def _shards_for(self, name: str, spec: JobSpec) -> Sequence[int]:
        """A follower lives with its source, which is looked for only in its own team."""
        if spec.source is None:
            return range(1, len(self.stored.view.groups))
        if spec.source == own_name(name):
            raise Invalid(f"job {spec.source!r} cannot follow itself")
        if (source := self.stored.jobs.get(listed_name(spec.team, spec.source))) is None:
            raise NotFound(f"there is no job {spec.source!r} of this token's team to follow; create it first")
        return [source.shard]

    def _has_room(self, shard: int, team: str) -> bool:
        """Before format 7 there is no reserve."""
        total = self._counts[shard] + 1
        return fits(self._team_counts[shard, team] + 1 if self.format > 6 else total, total, limits.JOBS)

    def _expect_excess(self, shard: int) -> None:
        """A new job may outweigh its definition too. Otherwise a burst of them would all go to one shard."""
        excess = self.stored.excess
        if largest := max(excess.values(), default=0):
            expected = excess.get(shard, 0) + math.ceil(largest / TRIAL_JOBS)
            self.stored.excess = excess | {shard: min(largest, expected)}

    def _burden(self, shard: int) -> tuple[int, int]:
        return self._loads[shard] + self.stored.excess.get(shard, 0), self._counts[shard]

    def _mark(self, mark: Mark) -> Listing | None:
        job = self._find(mark.name, mark.job)
        if job is None:
            return None
        match mark.event, job.state:
            case ("refused", "creating") | ("gone", _):
                del self.stored.jobs[job.name]
                self._tally(job, -1)
                if mark.event == "gone" and self.format > 8:
                    self._note_gone(job)
                if self.stored.last_deleted is not None:
                    self.stored.last_deleted = max(self.stored.last_deleted, job.id)
                return None
            case ("made", "creating") | ("deleting", _):
                job = self.stored.jobs[job.name] = replace(job, state=mark.event, first=None)
            case ("kept", "deleting"):
                job = self.stored.jobs[job.name] = replace(job, state="made")
        return job

    def _note_gone(self, job: Listing) -> None:
        gone = self.stored.gone = self.stored.gone.copy()
        gone.pop(job.name, None)
        gone[job.name] = job.id
        if len(gone) > GONE_NAMES:
            del gone[next(iter(gone))]

    def _claim(self, claim: ClaimFounding) -> list[str]:
        view = self.stored.view
        if claim.group not in view.founding or claim.born != view.born.get(claim.group, 0):
            return []
        founders = self.stored.founders.get(claim.group) or dict.fromkeys(view.groups[claim.group], b"")
        if founders.get(claim.node) not in (b"", claim.nonce):
            return []
        self.stored.founders = self.stored.founders | {claim.group: founders | {claim.node: claim.nonce}}
        return list(founders)

    def _issue(self, call: IssueToken) -> None:
        token = TokenInfo(
            id=call.id, role=call.role, note=call.note, team=call.team, max_priority=call.max_priority
        )
        stored, tokens = self.stored, self.stored.tokens
        is_new = token.id not in tokens
        if is_new and len(tokens) >= TOKENS:
            raise Overloaded(f"the limit of {TOKENS:,} tokens has been reached; a fleet can share one")
        is_anothers = not is_new and stored.issues.get(token.id, b"") != call.request
        differs = replace(tokens.get(token.id, token), expires_in=None, last_used=None) != token
        if is_anothers or differs or token.id in stored.view.revoked:
            raise Conflict(f"the token id {token.id!r} has been used; choose another")
        if is_new:
            tokens[token.id] = replace(token, expires_in=call.ttl)
            if call.request:  # which entries before format 6 lack
                stored.issues = stored.issues | {token.id: call.request}
            self.audit.record(call.author, f"issued {token.role} token", token.id, token.team)

    def _count_down(self, left: dict[str, float]) -> None:
        tokens, revoked = self.stored.tokens, set(self.stored.view.revoked)
        for id, seconds in left.items():
            token = tokens.get(id)
            if token and token.expires_in is not None and id not in revoked:
                tokens[id] = replace(token, expires_in=min(token.expires_in, seconds))
                if not seconds:
                    self._revoke(id)

    def _revoke(self, id: str) -> None:
        """A token is good by its signature, so one whose issue a forced recovery lost still works."""
        stored, view = self.stored, self.stored.view
        if id not in stored.tokens:
            if not epoch(view.version) or id.startswith("node-"):
                raise NotFound(f"there is no token {id!r}; `tallyhouse token list` shows them")
            stored.tokens[id] = TokenInfo(id=id, role=UNKNOWN_ROLE)
        self._set_view(replace(view, version=view.version + 1, revoked=[*view.revoked, id]))

    def _find(self, name: str, id: int) -> Listing | None:
        job = self.stored.jobs.get(name)
        return job if job and job.id == id else None

    def _tally(self, job: Listing, sign: int) -> None:
        self._loads[job.shard] += sign * job.load
        self._counts[job.shard] += sign
        self._team_counts[job.shard, job.spec.team] += sign


def _is_late(seen: int | None, view: View) -> bool:
    return seen not in (None, view.version)
