"""A continuous backup whose passes a test makes by hand, or one in a process of its own."""

import sys
import time
from contextlib import closing, contextmanager

import tallyhouse as th
from tallyhouse.backup.continuous.files import open_files
from tallyhouse.backup.continuous.follow import Follower
from tallyhouse.backup.continuous.segments import read_status
from tallyhouse.backup.continuous.writer import Writer
from tallyhouse.config.profile import load_profile
from tallyhouse.config.store import make_folder
from tallyhouse.transfers.store import Nodes
from tests.worker.hosts import eventually, running

WAIT_S = 90


class Passes:
    def __init__(self, writer, client, admin):
        self.writer, self.warnings = writer, []
        nodes = Nodes.of(admin, lambda: admin.nodes)
        self.follower = Follower(writer, client.call, nodes, 1e9, self.warnings.append)

    def catch_up(self):
        """Returns a time to which it can be restored."""
        began = time.time()

        def has_reached():
            self.follower.step()
            return (self.writer.status.reached or 0) >= began

        eventually(has_reached, WAIT_S)
        self.writer.beat()
        time.sleep(0.002)  # a segment's time is rounded up
        return time.time()


@contextmanager
def by_hand(cluster, url):
    make_folder(str(url))
    admin = load_profile(cluster.profile("admin"))
    with th.connect(admin) as client, closing(Writer(open_files(str(url)), client.cluster)) as writer:
        passes = Passes(writer, client, admin)
        with closing(passes.follower):
            yield passes


def in_process(cluster, url, *options):
    command = "backup", "--follow", url, "--profile", cluster.profile("admin"), *options
    return running(sys.executable, "-m", "tallyhouse", *command)


def reached(url):
    status = read_status(open_files(str(url)))
    return (status and status.reached) or 0.0


def seals_of(client):
    names = [f"{job.spec.team}::{job.name}".removeprefix("::") for job in client.jobs()]
    return {name: [seal.record for seal in client.job(name).seals(follow=False)] for name in names}
