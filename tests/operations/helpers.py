import contextlib
import json
import signal
import urllib.request

from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tallyhouse.model.view import HTTP_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tests.worker.hosts import serving


def run(*arguments, status=0):
    handler = signal.getsignal(signal.SIGTERM)
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    signal.signal(signal.SIGTERM, handler)
    assert result.exit_code == status, result.output
    return result.output


def status_of(cluster, *options):
    return json.loads(run("status", "--json", "--profile", cluster.profile("admin"), *options))


def is_ready(cluster, name):
    host, port = cluster.config(name).listen(HTTP_PORT)
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{host}:{port}/readyz", timeout=2):
        return True
    return False


async def echo(task):
    return task.input


@contextlib.contextmanager
def fleet(profile, count, prefix="w", handler=echo):
    workers = [th.Worker(profile, name=f"{prefix}{number}") for number in range(count)]
    for worker in workers:
        worker.handler("h")(handler)
    with serving(*workers) as served:
        yield served


def job_of(client, name, fanout, **settings):
    usual = {"handler": "h", "aggregate": th.Sum(), "fanout": fanout, "deadline": 2}
    return client.job(name, **usual | settings)


@contextlib.contextmanager
def reserved(names):
    """An address for each node. It is its block's second, so a LocalCluster can claim it while this lasts."""
    with contextlib.ExitStack() as stack:
        blocks = {name: stack.enter_context(contextlib.closing(free_block())) for name in names}
        yield {name: f"127.0.0.1:{block.port + 1}" for name, block in blocks.items()}


@contextlib.contextmanager
def restored(backup, folder, *options, names="xyz"):
    with reserved(names) as addresses:
        nodes = [f"--node={name}={address}" for name, address in addresses.items()]
        run("restore", backup, folder, *nodes, "--gateways", 1, *options)
        cluster = LocalCluster(folder)
        try:
            yield cluster
        finally:
            cluster.stop()
