"""Iterated averaging: 50 workers steer a vector to a target that each sees only through noise.

Part-way, 40% of them are killed. Run it with `python examples/average_vectors.py`.
"""

import asyncio
from pathlib import Path

import numpy as np
from fleet import local_fleet

import tallyhouse as th

DIM = 256
TARGET = np.sin(np.arange(DIM))
WAVE_ROUND = 5
CLOSE_ENOUGH = 0.02


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"pod-{number}")

    @worker.handler("nudge")
    async def nudge(task: th.Task) -> np.ndarray:
        """Proposes the next vector, not a step, so a late answer is merely stale and safe to carry."""
        rng = np.random.default_rng(task.seed)
        await asyncio.sleep(rng.uniform(0.02, 0.12))
        seen = TARGET + rng.normal(0, 0.1, DIM)
        return (task.input + 0.35 * (seen - task.input)).astype(np.float32)

    return worker


def main() -> None:
    with (
        local_fleet(make_worker, processes=5, each=10) as (profile, processes),
        th.connect(profile) as client,
    ):
        client.wait_for_workers(50, handler="nudge", timeout=30)
        steer = client.job(
            "steer",
            handler="nudge",
            aggregate=th.VectorMean(DIM),
            fanout=50,
            every=0.25,
            deadline=1,
            input=np.zeros(DIM),
            late="carry",
        )
        for seal in steer.seals(timeout=30):
            if seal.status == "short":
                print(seal.explain())
                continue
            steer.set_input(seal.value)
            error = float(np.sqrt(np.mean((seal.value - TARGET) ** 2)))
            print(f"round {seal.round:2}: {seal.fresh} fresh, {seal.late} late, error {error:.3f}")
            if seal.round == WAVE_ROUND:
                print("killing 20 workers")
                for process in processes[:2]:
                    process.kill()
            if error < CLOSE_ENOUGH:
                break
        steer.close()
        print(f"converged with {client.live().count} workers live")


if __name__ == "__main__":
    main()
