"""Best-of-N synthesis: each round, 24 workers try to improve the best draft so far, and the top 3 are kept.

Run it with `python examples/best_of_n.py`.
"""

import asyncio
import random
from pathlib import Path

from fleet import local_fleet

import tallyhouse as th

TARGET = "counted once"
LETTERS = " abcdefghijklmnopqrstuvwxyz"


def quality(draft: str) -> float:
    return sum(ours == theirs for ours, theirs in zip(draft, TARGET, strict=True)) / len(TARGET)


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"writer-{number}")

    @worker.handler("improve")
    def improve(task: th.Task) -> th.Scored:
        """A real worker would sample a model here, and score the sample with tests or a reward model."""
        rng = random.Random(task.seed)
        at = rng.randrange(len(task.input))
        best = max((task.input[:at] + letter + task.input[at + 1 :] for letter in LETTERS), key=quality)
        return th.Scored(quality(best), best)

    return worker


async def synthesise(profile: Path) -> None:
    async with th.aio.connect(profile) as client:
        await client.wait_for_workers(24, handler="improve", timeout=30)
        drafts = await client.job("drafts", handler="improve", aggregate=th.TopK(3), fanout=24, deadline=5)
        draft, step = "?" * len(TARGET), 0
        while quality(draft) < 1:
            # After a restart the key replays a finished step. `after` stops a driver that took another path.
            round = await drafts.submit(draft, key=f"step-{step}", after=step)
            best = (await round.result()).value[0]
            draft, step = best.item, round.round
            print(f"round {step:2}: {draft!r} scores {best.score:.2f}, by {best.worker}")
        print(f"best: {draft}")


if __name__ == "__main__":
    with local_fleet(make_worker, processes=1, each=24) as (profile, _):
        asyncio.run(synthesise(profile))
