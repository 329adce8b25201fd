"""A real cluster on this machine: each node is a `tallyhouse serve` in its own process group."""

import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from string import ascii_lowercase
from time import monotonic
from typing import BinaryIO, Self

import psutil
from msgspec.structs import replace

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config import tokens
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import NodeConfig, load_node
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.errors import Conflict, Invalid, NotFound, Unavailable
from tallyhouse.model.view import FRONT_PORT, HTTP_PORT, STORE_PORT, WORKER_PORT
from tallyhouse.node.lock import locked
from tallyhouse.node.ports import PortBlock, free_block
from tallyhouse.node.process import TITLE

START_S = 60.0
TERMINATE_S = 40.0
POLL_S = 0.01


def start_serving(
    folder: Path, stdin: BinaryIO, out: BinaryIO, environment: dict[str, str]
) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-P", "-m", "tallyhouse", "serve", str(folder)]
    return subprocess.Popen(command, stdin=stdin, stdout=out, stderr=out, process_group=0, env=environment)


class _Node:
    """One run of `tallyhouse serve`, which cannot outlive this process."""

    def __init__(self, folder: Path, log: Path, environment: dict[str, str]) -> None:
        near, self._lifeline = os.pipe()
        with open(near, "rb") as stdin, log.open("ab") as out:
            self.process = start_serving(folder, stdin, out, os.environ | environment)
            # When the pipe's other end closes, the kernel kills the group, even if it is paused.
            fcntl.fcntl(stdin, fcntl.F_SETOWN, -self.process.pid)
            fcntl.fcntl(stdin, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(stdin, fcntl.F_SETFL, os.O_ASYNC)

    @property
    def running(self) -> bool:
        return self.process.poll() is None

    def children(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children() if self.running else []

    def signal(self, number: int) -> None:
        if self.running:
            os.killpg(self.process.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self.process.wait()
        os.close(self._lifeline)


class LocalCluster:
    """Its files are written at once, so they can be edited before `start`.

    With no `dir` it lives in a temporary folder. A `dir` that already holds a cluster is resumed as it is.
    """

    def __init__(
        self,
        dir: str | os.PathLike[str] | None = None,
        nodes: int = 3,
        tls: bool = False,
        shards: int | None = None,
        gateways: int | None = None,
        zones: dict[str, str] | None = None,
        store: str = "",
    ) -> None:
        self.environment: dict[str, str] = {}  # added to that of each node that starts
        self._nodes: dict[str, _Node] = {}
        with contextlib.ExitStack() as cleanup:
            if dir is None:
                dir = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tallyhouse-"))
            self.dir = Path(dir).absolute()
            resumed = (self.dir / "admin.toml").exists()
            if not resumed:
                blocks = {name: free_block() for name in _names(nodes)}
                for block in blocks.values():
                    cleanup.callback(block.close)
                addresses = {name: block.address for name, block in blocks.items()}
                init_cluster(
                    self.dir,
                    addresses,
                    tls=tls or None,
                    shards=shards,
                    gateways=gateways,
                    zones=zones,
                    store=store,
                )
            self.names = list(load_profile(self.dir / "admin.toml").nodes)
            for config in map(self.config, self.names):
                if resumed:
                    with locked(config):  # or its marks are those of a node that is running
                        cleanup.callback(PortBlock(config.listen(0)[1]).close)
                cleanup.callback(shutil.rmtree, config.marks, ignore_errors=True)
            self._cleanup = cleanup.pop_all()

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *error: object) -> None:
        self.stop()

    def start(self, wait: bool = True) -> None:
        """Start every node that is not running."""
        for name in self.names:
            if not self.running(name):
                self.restart(name)
        if wait:
            self.wait()

    def wait(self, timeout: float = START_S) -> None:
        """Until every group has a leader, and every node that was started takes clients and workers."""
        with ThreadPoolExecutor(1) as pool:  # the caller's thread may be running an event loop
            pool.submit(asyncio.run, self._ready(monotonic() + timeout)).result()

    def stop(self) -> None:
        """Kill every node, which loses nothing confirmed, and give back the ports and the marks."""
        for node in self._nodes.values():
            node.signal(signal.SIGKILL)
        for name in list(self._nodes):
            self.kill(name)
        self._cleanup.close()

    def folder(self, name: str) -> Path:
        if name not in self.names:
            raise NotFound(f"there is no node {name!r}; the nodes are {', '.join(self.names)}")
        return self.dir / name

    def config(self, name: str) -> NodeConfig:
        return load_node(self.folder(name))

    def log(self, name: str) -> Path:
        return self.folder(name) / "node.log"

    def profile(self, role: str = "client") -> Path:
        """The profile admin, client or worker, or one for any other role."""
        path = self.dir / f"{role}.toml"
        if not path.exists():
            config = self.config(self.names[0])
            token = tokens.issue(config.secret, config.cluster, role)
            write_profile(path, replace(load_profile(self.dir / "admin.toml"), token=token))
        return path

    def running(self, name: str) -> bool:
        return name in self._nodes and self._nodes[name].running

    def pids(self, name: str) -> dict[str, int]:
        """By name: supervisor, watcher, porter, front, store, gateway-N and replica-N, if it is up."""
        if not self.running(name):
            return {}
        pids = {"supervisor": self._nodes[name].process.pid}
        for child in self._nodes[name].children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if (title := child.name()).startswith(TITLE):
                    pids[title.removeprefix(TITLE)] = child.pid
        return pids

    def kill(self, name: str) -> None:
        """SIGKILL all of a node's processes."""
        self.folder(name)
        if node := self._nodes.pop(name, None):
            node.kill()

    def restart(self, name: str) -> None:
        """Start a node, killing it first if it is running. Does not wait for it."""
        self.kill(name)
        self._nodes[name] = _Node(self.folder(name), self.log(name), self.environment)

    def pause(self, name: str) -> None:
        self._node(name).signal(signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self._node(name).signal(signal.SIGCONT)

    def terminate(self, name: str) -> int:
        """SIGTERM a node, wait for it to hand over and exit, and return its exit status."""
        process = self._node(name).process
        process.terminate()
        try:
            return process.wait(TERMINATE_S)
        finally:
            self.kill(name)

    def _node(self, name: str) -> _Node:
        if not self.running(name):
            raise Conflict(f"node {name} is not running")
        return self._nodes[name]

    async def _ready(self, deadline: float) -> None:
        mesh = Mesh(self.config(self.names[0]), "front")
        following = asyncio.create_task(mesh.run())
        configs = [self.config(name) for name in self._nodes]
        offsets = FRONT_PORT, HTTP_PORT, WORKER_PORT, STORE_PORT
        ports = [each.listen(offset) for each in configs for offset in offsets]
        try:
            while True:
                self._check_running()
                waiting = [f"group {n}'s leader" for n in range(len(mesh.view.groups)) if not mesh.leader(n)]
                # Ports come last, and all at once: a killed process's may still accept for a moment.
                waiting = waiting or [f"port {where[1]}" for where in ports if not await _accepts(where)]
                if not waiting:
                    return
                if monotonic() > deadline:
                    raise Unavailable(f"gave up waiting for {', '.join(waiting)}; see {self.dir}/*/node.log")
                await asyncio.sleep(POLL_S)
        finally:
            following.cancel()

    def _check_running(self) -> None:
        for name, node in self._nodes.items():
            if not node.running:
                last = self.log(name).read_text(errors="replace").strip().rpartition("\n")[2]
                raise Unavailable(f"node {name} exited with status {node.process.returncode}: {last}")


def _names(count: int) -> list[str]:
    if count < 1:
        raise Invalid(f"nodes is {count}; it must be at least 1")
    return [f"{ascii_lowercase[index % 26]}{index // 26 or ''}" for index in range(count)]


async def _accepts(where: tuple[str, int]) -> bool:
    try:
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, *where)
    except OSError:
        return False
    transport.abort()
    return True
