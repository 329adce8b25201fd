"""Merges the groups' audit logs."""

import asyncio
import heapq
from operator import attrgetter

from tallyhouse.front.router import Router
from tallyhouse.model.audit import AuditEvent
from tallyhouse.model.teams import Viewer, name_for, sees_job
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import ReadAudit
from tallyhouse.wire.calls import ReadEvents


async def read_audit(router: Router, call: ReadAudit, viewer: Viewer) -> list[AuditEvent]:
    """The catalog's log is of tokens and nodes, and so is only for one who sees all teams."""
    view = await router.view()
    groups = [group for group in range(len(view.groups)) if group not in view.founding]
    asked = (group for group in groups if group != CATALOG or viewer is None)
    logs = await asyncio.gather(*(router.leader(group, ReadEvents(), list[AuditEvent]) for group in asked))
    events = (each for log in logs for each in log if sees_job(viewer, each.team))
    wanted = (each for each in events if call.job is None or call.job in _job_names(each, viewer))
    return heapq.nlargest(call.limit, wanted, key=attrgetter("time"))[::-1]


def _job_names(event: AuditEvent, viewer: Viewer) -> tuple[str, ...]:
    return (event.subject, name_for(viewer, event.team, event.subject)) if event.job else ()
