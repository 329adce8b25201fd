"""An earlier release could log a burst of cancels as one entry that is past every limit of a link."""

import pytest
from msgspec.msgpack import encode

import tallyhouse as th
from tallyhouse.consensus.disk import Write
from tallyhouse.consensus.messages import Entry
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated import entry
from tallyhouse.storage.folder import DiskFolder, MemoryFolder
from tallyhouse.storage.store import Store
from tallyhouse.wire.calls import ChangeJob
from tallyhouse.wire.transport.link import BACKLOG_BYTES
from tests.cli.test_admin import serving, wait_for_status


def open_log(config):
    store = Store(DiskFolder(config.log(1)), MemoryFolder(config.marks), config.cluster, 1, config.name)
    return store, store.open()


@pytest.mark.slow
def test_an_oversize_entry_reaches_the_only_follower(tmp_path):
    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster:
        wait_for_status(cluster, serving("abc"))
        with th.connect(cluster.profile()) as client:
            job_id = client.job("essays", handler="h", aggregate=th.Sum(), fanout=1, deadline=5).id
        for name in "abc":
            cluster.kill(name)
        logs = {name: open_log(cluster.config(name)) for name in "abc"}
        best = max(logs, key=lambda name: (logs[name][1].entries[-1].term, len(logs[name][1].entries)))
        store, stored = logs[best]
        clock = max(entry.decode_entry(each.data).clock for each in stored.entries if each.data)
        keys = [f"{number:0200}" for number in range(10_000)]
        cancels = [ChangeJob(job=job_id, client=b"c", serial=n, cancel=keys) for n in range(60)]
        pause = ChangeJob(job=job_id, client=b"c", serial=60, state="paused")
        data, term = encode(entry.Entry(3, clock, commands=[*cancels, pause])), stored.entries[-1].term
        assert len(data) > BACKLOG_BYTES and not stored.snapshot
        write = Write(stored.state, len(stored.entries), term, [Entry(term, data)], stored.commit, 0)
        assert store.perform(write) is None
        cluster.restart(best)
        cluster.restart(min(logs.keys() - {best}))
        with th.connect(cluster.profile(), timeout=60) as client:
            job = client.job("essays")
            assert job.info().state == "paused"
            assert job.submit(1).round == 1
