"""Forks a LocalCluster's nodes from processes that have already imported them: see journal/quick-ci.md.

Imports are three quarters of what a cluster costs to start. A node still starts afresh, as a user's does,
when it is restarted, or given an environment of its own. Neighbours are forked from different processes, so
that they hash strings differently, as on different machines.
"""

import gc
import json
import os
import select
import signal
import socket
import subprocess
import sys
import threading
from collections import deque
from importlib import import_module

from tallyhouse.cli import main
from tallyhouse.config.profile import VARIABLE
from tallyhouse.node.local import start_serving

TEMPLATES = 3
MESSAGE_BYTES = 1 << 20
OF_EACH_TEST = {"PYTEST_CURRENT_TEST", "XDG_STATE_HOME", VARIABLE}  # no import reads these


class Forker:
    """`start` stands in for `start_serving`."""

    def __init__(self):
        self._environment = without_each_tests(os.environ)
        self._started = set()
        self._templates = deque()

    def start(self, folder, stdin, out, environment):
        is_restart = folder in self._started
        self._started.add(folder)
        if is_restart or without_each_tests(environment) != self._environment:
            return start_serving(folder, stdin, out, environment)
        if not self._templates:
            self._templates += start_templates(self._environment)
        self._templates.rotate()
        near, far = pair()
        with far:
            request = json.dumps([str(folder), os.getcwd(), environment]).encode()
            socket.send_fds(self._templates[0], [request], [far.fileno(), stdin.fileno(), out.fileno()])
        return Forked(near)

    def close(self):
        for template in self._templates:
            template.close()


class Forked:
    """As much of Popen as a LocalCluster uses."""

    def __init__(self, parent):
        self._parent, self._news, self._lock = parent, select.poll(), threading.Lock()
        self._news.register(parent, select.POLLIN)
        self.pid, self.returncode = int(parent.recv(MESSAGE_BYTES)), None

    def poll(self):
        return self.returncode if self._lock.locked() else self._status_within(0)

    def wait(self, timeout=None):
        if self._status_within(timeout) is None:
            raise subprocess.TimeoutExpired("tallyhouse serve", timeout)
        return self.returncode

    def terminate(self):
        if self.poll() is None:
            os.kill(self.pid, signal.SIGTERM)

    def _status_within(self, seconds):
        with self._lock:
            if self.returncode is None and self._news.poll(None if seconds is None else 1000 * seconds):
                self.returncode = int(self._parent.recv(MESSAGE_BYTES))
                self._parent.shutdown(socket.SHUT_WR)
                self._parent.recv(MESSAGE_BYTES)  # which ends once the pid is gone
                self._parent.close()
        return self.returncode


def pair():
    return socket.socketpair(type=socket.SOCK_SEQPACKET)


def without_each_tests(environment):
    return {name: value for name, value in environment.items() if name not in OF_EACH_TEST}


def start_templates(environment):
    """Returns a socket to each, once all are ready."""
    command, quiet = [sys.executable, "-P", __file__], subprocess.DEVNULL
    pairs = [pair() for _ in range(TEMPLATES)]
    starting = [
        subprocess.Popen(command, stdin=far, stdout=quiet, env=environment, process_group=0)
        for _, far in pairs
    ]
    for process, (_, far) in zip(starting, pairs, strict=True):
        far.close()
        assert process.wait() == 0
    return [near for near, _ in pairs]


def run_template():
    """Returns only in a node, with its folder. A template is no child of the tests, and ends with them."""
    gc.disable()
    import_module("tallyhouse.cli.nodes")
    import_module("tallyhouse.node.supervisor")
    gc.freeze()
    gc.enable()
    if os.fork():
        os._exit(0)
    os.dup2(1, 2)  # or whoever reads the tests' output would wait for this process
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    with socket.socket(fileno=os.dup(0)) as tests:
        while True:
            request, descriptors, _, _ = socket.recv_fds(tests, MESSAGE_BYTES, 3)
            if not request:
                os._exit(0)
            if not os.fork():
                break
            for descriptor in descriptors:
                os.close(descriptor)
    folder, directory, environment = json.loads(request)
    os.chdir(directory)
    os.environ.update(environment)
    fork_node(*descriptors)
    return folder


def fork_node(to_test, stdin, out):
    """Returns only in the node. Its parent tells the test its pid, and then how it ended."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    for descriptor, standard in (stdin, 0), (out, 1), (out, 2):
        os.dup2(descriptor, standard)
    os.close(stdin)
    os.close(out)
    if not (pid := os.fork()):
        os.close(to_test)
        os.setpgid(0, 0)
        return
    try:
        os.setpgid(pid, pid)  # whichever of the two comes first
        os.write(to_test, b"%d" % pid)
        end = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        os.write(to_test, b"%d" % (end.si_status if end.si_code == os.CLD_EXITED else -end.si_status))
        os.read(to_test, 1)  # until the test has heard, it may signal that pid
    finally:
        os.waitpid(pid, 0)
        os._exit(0)


if __name__ == "__main__":
    main(["serve", run_template()], prog_name="tallyhouse")
