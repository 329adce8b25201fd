"""Mixture of agents: five proposers draft, three editors merge the drafts, and a rule of our own picks one.

The stages follow each other inside the cluster, so the program that submits the questions can leave.
Run it with `python examples/mixture_of_agents.py`.
"""

import random
from collections import Counter
from pathlib import Path

from fleet import local_fleet

import tallyhouse as th

FACTS = {
    "tides": ["the moon pulls the sea", "there are two a day", "the sun adds to them"],
    "rainbows": ["drops bend light", "red is outermost", "the sun is behind you"],
    "thunder": ["lightning heats the air", "the air expands", "sound is slower than light"],
}


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"agent-{number}")

    @worker.handler("propose")
    def propose(task: th.Task) -> list[str]:
        """A real proposer would ask a model. This one forgets a fact, and makes one up."""
        facts = FACTS[task.input]
        return [fact for at, fact in enumerate(facts) if at != task.seat % 3] + [f"rumour {task.seed}"]

    @worker.handler("merge")
    def merge(task: th.Task) -> list[str]:
        """A real editor would give a model the question and the drafts. This one keeps what two agree on."""
        assert task.source
        counts = Counter(claim for draft in task.source.value for claim in draft.item)
        agreed = [claim for claim, count in counts.items() if count > 1]
        return agreed if task.seat else random.Random(task.seed).sample(agreed, 1)

    @worker.handler("pick")
    def pick(task: th.Task) -> str:
        """The combining rule: the merge that shares the most with the others."""
        assert task.source
        merges = [set(each.item) for each in task.source.value]
        return "; ".join(sorted(max(merges, key=lambda one: sum(len(one & other) for other in merges))))

    return worker


def submit(profile: Path) -> None:
    with th.connect(profile) as client:
        usual: dict = {"aggregate": th.Collect(), "quorum": 1, "deadline": 20}
        drafts = client.job("drafts", handler="propose", fanout=5, **usual)
        merges = client.job("merges", handler="merge", fanout=3, source=drafts, **usual)
        client.job("answers", handler="pick", fanout=1, source=merges, **usual)
        client.wait_for_workers(5, timeout=30)
        drafts.enqueue({topic: topic for topic in FACTS})
        drafts.close()


def read(profile: Path) -> None:
    with th.connect(profile) as client:
        for seal in client.job("answers").seals():
            print(f"{seal.key}: {seal.value[0].item}")


if __name__ == "__main__":
    with local_fleet(make_worker, processes=1, each=5) as (profile, _):
        submit(profile)
        read(profile)
