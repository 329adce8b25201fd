"""Rewards for training steps. Each step has a time budget, which one hung judge cannot stretch.

Run it with `python examples/rl_rewards.py`. docs/guide-rewards.md explains it.
"""

import asyncio
import random
import statistics
import time
from pathlib import Path

from fleet import local_fleet

import tallyhouse as th

PROMPTS, SAMPLES = 16, 8
STEP_S = 4.0


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"judge-{number}", slots=128)

    @worker.handler("reward")
    async def reward(task: th.Task) -> float:
        """A real judge would call a reward model. Some calls hang, and one completion hangs them all."""
        rng = random.Random(f"{task.seed}-{task.attempt}")
        hangs = task.input["loops"] or (task.attempt == 1 and rng.random() < 0.02)
        await asyncio.sleep(600 if hangs else rng.uniform(0.02, 0.1))
        return min(1.0, max(0.0, rng.gauss(task.input["quality"], 0.05)))

    return worker


def sample(step: int) -> dict[str, dict[str, float]]:
    """Stands in for the policy."""
    rng = random.Random(step)
    return {
        f"{step}/{prompt}/{n}": {"quality": rng.random(), "loops": prompt == n == 0}
        for prompt in range(PROMPTS)
        for n in range(SAMPLES)
    }


def train(profile: Path) -> None:
    with th.connect(profile) as client:
        client.wait_for_workers(9, handler="reward", timeout=60)
        job = client.job(
            "rewards",
            handler="reward",
            aggregate=th.Stats(lo=0, hi=1),
            fanout=3,
            deadline=60,
            task_timeout=1.5,
        )
        for step in range(2):
            began, completions, rewards = time.monotonic(), sample(step), {}
            answers = job.map(
                completions, ordered=False, timeout=STEP_S, retry=False, meta={"step": str(step)}
            )
            for answer in answers:
                if answer.status != "short":  # mask the others out of the loss: they are not zeros
                    rewards[answer.key] = answer.value.mean
            took, mean = time.monotonic() - began, statistics.mean(rewards.values())
            print(
                f"step {step}: {len(rewards)} of {len(completions)} rewards in {took:.1f} s, mean {mean:.2f}"
            )


if __name__ == "__main__":
    with local_fleet(make_worker, processes=1, each=9) as (profile, _):
        train(profile)
