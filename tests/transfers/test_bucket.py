"""The same programs, with a real S3 server as the store."""

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import fleet, job_of
from tests.store.conftest import s3  # noqa: F401
from tests.transfers.rig import MB, digest, items, noise

pytestmark = pytest.mark.slow

LIKE = {"w": np.zeros(MB, "f4")}


async def work(task):
    if task.saved is None:
        await task.save(noise(1, 2 * MB))
        raise th.Retry(after=0)
    seen = [digest(each) for each in (task.input["log"], task.saved, await task.input["repo"].read())]
    return {"seen": seen, "model": th.Weighted({"w": LIKE["w"] + task.seat}, 1 + 2 * task.seat)}


@pytest.mark.timeout(300)
def test_inputs_blobs_saves_and_models_pass_through_a_bucket(s3, tmp_path):  # noqa: F811
    with (
        LocalCluster(tmp_path / "cluster", shards=1, gateways=1, store=s3.url) as cluster,
        fleet(cluster.profile("worker"), 2, handler=work),
        th.connect(cluster.profile(), timeout=120) as client,
    ):
        aggregate = {"seen": th.Collect(), "model": th.TensorMean(LIKE)}
        job = job_of(client, "j", 2, aggregate=aggregate, quorum=1, deadline=120)
        repo = job.put(noise(2, 5 * MB))
        for seal in job.map({n: {"log": noise(n, 3 * MB), "repo": repo} for n in (3, 4)}):
            value, given = seal.load(), (noise(seal.key, 3 * MB), noise(1, 2 * MB), noise(2, 5 * MB))
            assert (
                items(value["seen"]) == [list(map(digest, given))] * 2 and (value["model"]["w"] == 0.75).all()
            )
