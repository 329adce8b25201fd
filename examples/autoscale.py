"""Sizes a fleet from `client.capacity`: it grows from nothing while seats wait, and shrinks when they stop.

The workers here are tasks in this process. For a real fleet, set a deployment's replicas in `Fleet.resize`.
"""

import asyncio
import math
from pathlib import Path

import tallyhouse as th
from tallyhouse.node.local import LocalCluster

HANDLER = "grade"
FANOUT = 3
SLOTS = 2  # of each worker
MOST_WORKERS = 24
BUSY_SHARE = 0.8  # of the slots, which leaves room for a burst
LOOK_S = 0.5  # use at least the time that a worker takes to start
ESSAYS = {f"essay-{number}": "word " * (number % 10) for number in range(300)}


def workers_wanted(running: int, busy_slots: int, waiting_seats: int) -> int:
    """Enough for the work in hand. It at most halves at once, since a lull may be brief."""
    needed = math.ceil((busy_slots + waiting_seats) / (SLOTS * BUSY_SHARE))
    if needed:
        needed = max(needed, FANOUT)  # a worker takes one seat a round, however many slots it has
    return min(MOST_WORKERS, max(needed, running // 2))


class Fleet:
    def __init__(self, profile: Path, tasks: asyncio.TaskGroup) -> None:
        self.workers: list[th.Worker] = []
        self._profile, self._tasks = profile, tasks

    def resize(self, size: int) -> None:
        while len(self.workers) < size:
            worker = th.Worker(self._profile, slots=SLOTS)
            worker.handler(HANDLER)(grade)
            self._tasks.create_task(worker.serve())
            self.workers.append(worker)
        while len(self.workers) > size:
            self.workers.pop().drain()  # it finishes its tasks first


async def grade(task: th.Task) -> int:
    await asyncio.sleep(0.2)  # ask your model here
    return len(task.input.split())


async def autoscale(client: th.aio.Client, fleet: Fleet) -> None:
    now = await client.capacity(handler=HANDLER)
    if now.slots is None or now.free is None or now.waiting is None:
        return  # the cluster cannot tell, so change nothing
    wanted = workers_wanted(len(fleet.workers), now.slots - now.free, now.waiting)
    if wanted != len(fleet.workers):
        print(f"{now.waiting} seats wait and {now.free} of {now.slots} slots are free: {wanted} workers")
        fleet.resize(wanted)


async def grade_all(client: th.aio.Client) -> int:
    job = await client.job("essays", handler=HANDLER, aggregate=th.Stats(0, 10), fanout=FANOUT, deadline=20)
    return sum([seal.status != "short" async for seal in job.map(ESSAYS)])


async def main(cluster: LocalCluster) -> None:
    async with th.aio.connect(cluster.profile("client")) as client, asyncio.TaskGroup() as tasks:
        fleet = Fleet(cluster.profile("worker"), tasks)
        grading = tasks.create_task(grade_all(client))
        while not grading.done() or fleet.workers:
            await autoscale(client, fleet)
            await asyncio.sleep(LOOK_S)
    print(f"graded {grading.result()} essays")


if __name__ == "__main__":
    with LocalCluster(shards=1, gateways=1) as local:
        asyncio.run(main(local))
