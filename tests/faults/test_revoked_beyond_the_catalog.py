"""Node e reaches none of the catalog's nodes, but does reach d, with which it is a shard's majority."""

import contextlib
import tempfile

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.client.background import Background
from tallyhouse.config.init import init_cluster
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.wire.api import RevokeToken
from tests.promises.network import Network
from tests.relay.rig import RelayProcess
from tests.teams.rig import answering, id_of, profile_of
from tests.web.api import Api, until

pytestmark = pytest.mark.slow


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        nodes = {name: stack.enter_context(contextlib.closing(free_block())).address for name in "abcde"}
        init_cluster(tmp_path / "cluster", nodes, shards=4, gateways=1, replicas=3)
        with pytest.MonkeyPatch.context() as patch:  # the ports stay reserved throughout
            patch.setattr("tallyhouse.node.local.PortBlock", lambda port: contextlib.ExitStack())
            cluster = LocalCluster(tmp_path / "cluster")
        network = stack.enter_context(contextlib.closing(Network(cluster)))
        yield stack.enter_context(cluster), network, stack


def at_e(cluster, path):
    profile = load_profile(path)
    return replace(profile, nodes={"only": profile.nodes["e"]})


def test_a_revocation_reaches_workers_relays_and_readers_through_a_shard(site):
    cluster, network, stack = site
    leaked, ended = at_e(cluster, profile_of(cluster, "admin")), {}
    sound = at_e(cluster, cluster.profile("worker"))
    write_profile(cluster.dir / "relay.toml", sound)
    where = stack.enter_context(tempfile.TemporaryDirectory()) + "/relay.sock"
    relay = stack.enter_context(RelayProcess(cluster.dir / "relay.toml", where, cluster.dir / "relay.log"))
    admin = stack.enter_context(th.connect(cluster.profile("admin"), node="d"))
    loop = Background()
    stack.callback(loop.stop)

    async def work(name, profile, relay=""):
        worker = th.Worker(profile, name=name, relay=relay)
        worker.handler("h")(answering(1))
        try:
            await worker.serve()
        except th.Unauthorized as error:
            ended[name] = str(error)

    loop.start(work("direct", leaked))
    loop.start(work("relayed", leaked, relay.where))
    loop.start(work("sound", sound, relay.where))
    admin.wait_for_workers(3, timeout=60)
    until(lambda: relay.metric("live_workers") == 2, 60)
    network.cut([way for other in "abc" for way in [("e", other), (other, "e")]])
    admin.call(RevokeToken(id=id_of("admin", "")), None)

    reader = Api(cluster, id_of("admin", ""), "e")
    until(lambda: reader.open("GET", "/v1/status").status == 401)
    loop.start(work("newcomer", leaked))
    until(lambda: len(ended) >= 3, 60)
    assert sorted(ended) == ["direct", "newcomer", "relayed"]
    assert all("revoked" in why for why in ended.values())

    cluster.restart("e")  # which has saved no view with the revocation
    assert not cluster.config("e").view().revoked

    def is_refused():
        with contextlib.suppress(OSError):
            return reader.open("GET", "/v1/status").status == 401

    until(is_refused, 60)
