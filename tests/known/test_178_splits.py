import time

import pytest

import tallyhouse as th
from tests.catalog.test_companion import laid_out
from tests.cli.test_admin import serving, wait_for_status
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("dead nodes look like the far side of a split, whose workers would still be live")
def test_the_live_count_is_known_though_another_shards_majority_is_dead(tmp_path):
    with laid_out(tmp_path, "abc", "bcd") as cluster, th.connect(cluster.profile(), node="a") as client:
        wait_for_status(cluster, serving("abcd"))
        for name in "cd":
            cluster.kill(name)
        time.sleep(5)
        shows(client.live().count is None)
