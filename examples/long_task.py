"""A long agent task that is preempted twice, once with a warning and once without, and repeats little.

Run it with `python examples/long_task.py`. docs/guide-long-tasks.md explains it.
"""

import asyncio
import os
import time
from pathlib import Path

from fleet import local_fleet

import tallyhouse as th

STEPS = 60


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"agent-{number}", grace=2)

    @worker.handler("solve")
    async def solve(task: th.Task) -> list[str]:
        transcript = task.saved or []
        print(f"attempt {task.attempt} starts at step {len(transcript)}", flush=True)
        Path(task.input["pid_file"]).write_text(str(os.getpid()))  # so that the example can preempt it
        while len(transcript) < task.input["steps"]:
            await asyncio.sleep(0.1)  # a real agent would call a model and a tool here
            transcript.append(f"step {len(transcript)}")
            task.spend(steps=1)
            task.save(transcript)
        return transcript

    return worker


if __name__ == "__main__":
    with local_fleet(make_worker, processes=3, each=1) as (profile, processes), th.connect(profile) as client:
        client.wait_for_workers(3, handler="solve", timeout=60)
        job = client.job(
            "agents",
            handler="solve",
            aggregate=th.Collect(),
            fanout=1,
            deadline=7200,
            task_timeout=900,
            keep_values=True,
        )
        pid_file = profile.with_name("pid")
        round = job.submit({"steps": STEPS, "pid_file": str(pid_file)}, key="issue-1")
        for step, how in (10, "terminate"), (40, "kill"):
            while job.info().spent.get("steps", 0) < step:
                time.sleep(0.05)
            [running] = [process for process in processes if process.pid == int(pid_file.read_text())]
            getattr(running, how)()
        [seat] = round.result().seats()
        paid = job.info().spent["steps"]
        print(f"{len(seat['value'])} steps done and {paid} paid for, in {seat['attempts']} attempts")
