"""A queue that is too long for memory, from each interface, with its driver gone."""

import asyncio
import json
import shutil

import pytest

import tallyhouse as th
from tallyhouse import limits
from tests.operations.helpers import fleet, job_of, restored, run

pytestmark = pytest.mark.slow

FILLER = "x" * 1_000_000


async def leading_number(task):
    return int(task.input.rstrip("x"))


def test_it_outlasts_a_lost_disk_a_restart_and_a_restore(cluster, tmp_path):
    large = {f"k{n}": f"{n}{FILLER}" for n in range(limits.JOB_INPUT_BYTES // len(FILLER) + 3)}
    lines = (json.dumps({"id": f"k{n}", "text": str(n)}) for n in range(len(large), 1500))
    (tmp_path / "inputs.jsonl").write_text("\n".join(lines))
    submit = "submit", "j", tmp_path / "inputs.jsonl", "--key=id", "--input=text", "--json"
    with th.connect() as client:
        job = job_of(client, "j", 1, deadline=120, paused=True)
        assert job.enqueue(large) == len(large)
        for _ in range(2):
            assert json.loads(run(*submit, "--detach").splitlines()[-1])["queued"] == 1500
        job.cancel(["k1000"])
    for name in cluster.names:
        cluster.kill(name)
    shutil.rmtree(cluster.config("a").data / "history")
    cluster.start()
    run("backup", tmp_path / "backup", "--rate", 1000)
    cluster.stop()

    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.start()
        with fleet(new.profile("worker"), 4, handler=leading_number), th.connect(new.profile()) as client:
            client.wait_for_workers(4, timeout=60)
            job = client.job("j")
            job.resume()
            job.close()
            got = [(seal.key, None if seal.cancelled else seal.value) for seal in job.seals(timeout=120)]
    assert got == [(f"k{n}", None if n == 1000 else n) for n in range(1500)]


def test_enqueue_hands_back_what_it_took_in_vain(cluster):
    async def from_asyncio(inputs, **options):
        async with th.aio.connect() as client:
            return await (await client.job("j")).enqueue(inputs, **options)

    with th.connect() as client:
        job, conflicts = job_of(client, "j", 1), []
        with pytest.raises(th.Conflict, match="another input"):
            job.enqueue(iter([("a", 1), ("a", 2), (7, 3)]))
        assert job.unsent() == [("a", 2)]
        with pytest.raises(th.Invalid):
            job.enqueue(iter([("c", 1), ("d", object())]))
        assert job.unsent() == [("c", 1)]
        again = from_asyncio({"a": 2, 7: 3, "e": 4}, on_conflict=lambda key, _: conflicts.append(key))
        assert (asyncio.run(again), conflicts, job.info().submitted) == (2, ["a"], 3)
