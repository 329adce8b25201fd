"""Three judges grade each of 20 agent trajectories of 2 MB, against one repository that is stored once.

Run it with `python examples/grade_trajectories.py`. docs/guide-large-values.md explains it.
"""

import io
import zipfile
from pathlib import Path

from fleet import local_fleet

import tallyhouse as th

FILES = 50


def make_worker(profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"judge-{number}")

    @worker.handler("review")
    def review(task: th.Task) -> dict[str, object]:
        """A real judge would call a model. This one counts the steps that edit a file which exists."""
        with zipfile.ZipFile(task.input["repo"].path()) as repo:
            names = set(repo.namelist())
        notes = [step | {"sound": step["file"] in names} for step in task.input["steps"]]
        return {"score": sum(note["sound"] for note in notes) / len(notes), "notes": notes}

    return worker


def repository() -> bytes:
    with zipfile.ZipFile(data := io.BytesIO(), "w") as archive:
        for number in range(FILES):
            archive.writestr(zipfile.ZipInfo(f"{number}.py"), "pass\n" * 20_000)
    return data.getvalue()


def trajectory(strays: int) -> list[dict[str, str]]:
    return [{"file": f"{strays + step}.py", "output": "." * 40_000} for step in range(FILES)]


if __name__ == "__main__":
    with local_fleet(make_worker, processes=2, each=2) as (profile, _), th.connect(profile) as client:
        aggregate = {"score": th.Stats(), "notes": th.Collect()}
        job = client.job("reviews", handler="review", aggregate=aggregate, fanout=3, quorum=1, deadline=60)
        repo = job.put(repository())
        for seal in job.map((f"run-{n}", {"repo": repo, "steps": trajectory(n)}) for n in range(20)):
            print(f"{seal.key}: {seal.value['score'].mean:.2f}")
        notes = seal.load()["notes"][0].item
        print(f"the last has {sum(not note['sound'] for note in notes)} unsound steps")
