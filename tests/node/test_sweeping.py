import asyncio

import pytest
from msgspec.structs import replace

from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.node.sweep import keep_sweeping


@pytest.mark.parametrize("suffix", [".damaged", ".differed-1"])
def test_history_that_was_set_aside_goes_when_its_shard_moves_away(tmp_path, suffix):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abcd"})
    config = load_node(tmp_path / "a")
    config.save_view(replace(config.view(), version=1))
    (aside := config.history(2).with_suffix(suffix)).mkdir(parents=True)

    async def sweep():
        task = asyncio.create_task(keep_sweeping(config))
        while aside.exists():
            await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(asyncio.wait_for(sweep(), 20))
    assert not aside.exists()
