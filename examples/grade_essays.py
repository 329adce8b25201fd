"""Twenty judges give each essay a score and a vote. Run it with `python examples/grade_essays.py`."""

import asyncio
import random
from pathlib import Path

from fleet import local_fleet

import tallyhouse as th

ESSAYS = {
    "tides": "Tides follow the moon because its pull is stronger on the near side than on the far side.",
    "cats": "Cats are good. Cats are very good. Cats are good.",
    "bridges": "An arch turns weight into compression, so stone can span what it could never hang across.",
    "blank": "",
}


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"judge-{number}", tags=["judge"], zone="ab"[number % 2])

    @worker.handler("grade")
    async def grade(task: th.Task) -> dict[str, object]:
        """A real judge would ask a model here, with `task.seed` as its seed."""
        words = task.input["text"].lower().split()
        if not words:
            raise th.Abstain("there is nothing to grade")
        rng = random.Random(task.seed)
        await asyncio.sleep(rng.uniform(0, 0.05))
        score = min(10.0, max(0.0, rng.gauss(len(set(words)) / 1.8, 0.7)))
        return {"score": score, "verdict": "pass" if score >= 5 else "fail"}

    return worker


def main() -> None:
    with local_fleet(make_worker, processes=1, each=20) as (profile, _), th.connect(profile) as client:
        client.wait_for_workers(20, handler="grade", tags=["judge"], timeout=30)
        essays = client.job(
            "essays",
            handler="grade",
            needs=["judge"],
            aggregate={"score": th.Stats(lo=0, hi=10), "verdict": th.Vote(["pass", "fail"])},
            fanout=20,
            deadline=2,
            grace=0.1,  # so that slower judges are heard too
        )
        # The keys make this safe to restart: an essay that has a round gets the same round again.
        for seal in essays.map((key, {"text": text}) for key, text in ESSAYS.items()):
            if seal.status == "short":
                print(f"{seal.key}: no grade\n\n{seal.explain()}")
            else:
                score, verdict = seal.value["score"], seal.value["verdict"]
                print(f"{seal.key}: {verdict.winner}, {score.mean:.1f} ± {score.std:.1f} (n={score.count})")


if __name__ == "__main__":
    main()
