import contextlib
import time

import pytest

import tallyhouse as th
from tests.catalog.test_companion import laid_out, split
from tests.cli.test_admin import serving, wait_for_status
from tests.known.symptom import known, shows
from tests.promises.network import Network

SPEC = {"handler": "h", "aggregate": th.Sum(), "fanout": 1, "deadline": 1}


@pytest.mark.slow
@known("the catalog cannot hear that a job across the split has been deleted")
def test_a_name_is_used_again_after_a_delete_across_the_split(tmp_path):
    cluster = laid_out(tmp_path, "abc", "bcd")
    with contextlib.closing(Network(cluster)) as network, cluster:
        wait_for_status(cluster, serving("abcd"))
        with th.connect(cluster.profile()) as client:
            jobs = [client.job(name, **SPEC) for name in "jkl"]
            far = next(job for job in jobs if job.info().shard == 2)
            split(network)
            far.delete()
        again = None
        with th.connect(cluster.profile(), timeout=6) as client, contextlib.suppress(TimeoutError):
            again = client.job(far.name, **SPEC)
    shows(again is None)


@pytest.mark.slow
@known("dead nodes look like the far side of a split, whose workers would still be live")
def test_the_live_count_is_known_though_another_shards_majority_is_dead(tmp_path):
    with laid_out(tmp_path, "abc", "bcd") as cluster, th.connect(cluster.profile(), node="a") as client:
        wait_for_status(cluster, serving("abcd"))
        for name in "cd":
            cluster.kill(name)
        time.sleep(5)
        shows(client.live().count is None)
