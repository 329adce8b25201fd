"""Keeps a changing set of child processes running."""

import logging
import math
import os
import signal
from collections.abc import Mapping
from dataclasses import dataclass
from time import monotonic

from tallyhouse.config.node import NodeConfig
from tallyhouse.node.process import Main, fork_process

GRACE_S = 12.0  # from SIGTERM to SIGKILL
STEADY_S = 5.0  # a child that lived this long was not in a crash loop
FIRST_BACKOFF_S = 0.05
MAX_BACKOFF_S = 5.0

log = logging.getLogger(__name__)


@dataclass
class Child:
    pid: int | None = None
    started: float = 0.0
    backoff_s: float = 0.0  # to wait after its next quick death
    due: float = 0.0  # when to start it if it is down, or to kill it if it is stopping
    stopping: bool = False

    def ended(self, now: float) -> None:
        if self.stopping or now - self.started >= STEADY_S:
            self.backoff_s = 0.0
        self.pid, self.stopping, self.due = None, False, now + self.backoff_s
        self.backoff_s = min(max(2 * self.backoff_s, FIRST_BACKOFF_S), MAX_BACKOFF_S)


class Children:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._children: dict[str, Child] = {}
        self._is_restarting = False

    @property
    def names(self) -> set[str]:
        return set(self._children)

    @property
    def due(self) -> float:
        """When `converge` next has something to do, unless a child exits first."""
        return min((child.due for child in self._children.values()), default=math.inf)

    def restart_all(self) -> None:
        """None starts until all have ended, so a new one may assume that no old one is still serving."""
        self._is_restarting = True

    def converge(self, wanted: Mapping[str, Main]) -> None:
        """Start what is wanted and stop what is not. Two processes never run under one name."""
        self._reap()
        self._is_restarting &= any(child.pid for child in self._children.values())
        if self._is_restarting:
            wanted = {}
        for name in wanted:
            self._children.setdefault(name, Child())
        for name, child in list(self._children.items()):
            if child.pid is None and name not in wanted:
                del self._children[name]
            elif child.pid is None:
                if monotonic() >= child.due:
                    self._start(name, child, wanted[name])
            elif name not in wanted and not child.stopping:
                child.stopping, child.due = True, monotonic() + GRACE_S
                os.kill(child.pid, signal.SIGTERM)
            elif monotonic() >= child.due:
                log.warning("%s did not stop within %g s, and is being killed", name, GRACE_S)
                child.due = math.inf
                os.kill(child.pid, signal.SIGKILL)

    def _start(self, name: str, child: Child, main: Main) -> None:
        child.started, child.due = monotonic(), math.inf
        try:
            child.pid = fork_process(self._config, name, main)
            log.info("started %s", name, extra={"pid": child.pid})
        except OSError as error:
            log.error("cannot start %s: %s", name, error)
            child.ended(monotonic())

    def _reap(self) -> None:
        for name, child in self._children.items():
            if child.pid is None:
                continue
            pid, status = os.waitpid(child.pid, os.WNOHANG)
            if pid:
                level = logging.INFO if child.stopping and status == 0 else logging.WARNING
                log.log(level, "%s exited", name, extra={"status": os.waitstatus_to_exitcode(status)})
                child.ended(monotonic())
