import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tallyhouse.cli import main
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.node.ports import free_block


@pytest.mark.slow
def test_adding_a_node_leaves_a_load_balancers_profile_alone(cluster, request):
    path, nodes, block = cluster.dir / "outside.toml", {"balancer": "tally.test:7000"}, free_block()
    request.addfinalizer(block.close)
    write_profile(path, replace(load_profile(cluster.profile("worker")), nodes=nodes))
    assert not CliRunner().invoke(main, ["node", "add", str(cluster.dir), f"d={block.address}"]).exit_code
    assert load_profile(path).nodes == nodes and "d" in load_profile(cluster.profile("worker")).nodes
