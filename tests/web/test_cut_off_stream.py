import contextlib
import time

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tallyhouse.web.exchange import KEEP_ALIVE_S
from tallyhouse.wire.api import ClusterInfo, DescribeCluster
from tests.promises.network import Network
from tests.web.api import JOB, Api, events, until


@pytest.mark.slow
def test_a_stream_ends_with_an_error_when_its_node_is_cut_off_from_the_others(tmp_path):
    cluster = LocalCluster(tmp_path, shards=1, gateways=1)
    with contextlib.closing(Network(cluster)) as network, cluster, th.connect(cluster.profile()) as client:
        client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
        streams = [Api(cluster, node=name)("GET", JOB + "/events", job="j") for name in "abc"]
        for stream in streams:
            next(events(stream))
        network.cut((one, other) for one in "abc" for other in "abc" if one != other)
        cut_at = time.monotonic()
        assert all(b"event: error" in stream.read() for stream in streams)
        assert time.monotonic() - cut_at < KEEP_ALIVE_S / 2


@pytest.mark.slow
def test_all_the_streams_of_one_node_end_when_it_is_cut_off_whether_or_not_it_led(tmp_path):
    cluster = LocalCluster(tmp_path, shards=1, gateways=1)
    with contextlib.closing(Network(cluster)) as network, cluster, th.connect(cluster.profile()) as client:
        client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
        for leads in False, True:
            leader = until(lambda: client.call(DescribeCluster(), ClusterInfo).leaders.get(1))
            name = next(each for each in "abc" if (each == leader) == leads)
            api = Api(cluster, node=name)
            streams = [api("GET", JOB + "/events", job="j") for _ in range(5)]
            network.cut(pair for other in set("abc") - {name} for pair in ((name, other), (other, name)))
            cut_at = time.monotonic()
            assert all(b"event: error" in stream.read() for stream in streams)
            assert time.monotonic() - cut_at < KEEP_ALIVE_S / 2
            network.cut(())
            cluster.wait()
