"""The short stories that faults are put into.

In each, a round has two seats and needs every live worker's answer. A bystander on node c answers at once. So
the round seals the moment that the other seat leaves the base, and the seal shows whether it did.
"""

from dataclasses import dataclass, replace
from functools import partial

from tallyhouse import limits
from tallyhouse.worker.dialer import RELAY
from tests.search.faults import OF_CLUSTER, OF_RELAY, OF_WORKER

KEY = "tested"
DEALT_S = 0.02  # the input has just been accepted, and its seats are on their way to the gateways
QUICK_S = 0.02
EARLY_S = 0.3  # when the subject answers, if the faults are to strike around its result
DEATH_S = 3.5  # by when a seat that was lost as it was dealt has been dealt again
BULKY = bytes(limits.VALUE_BYTES - 100)


@dataclass(frozen=True)
class Scene:
    points: tuple[float, ...]  # at which any fault may strike
    has_relay: bool = False
    is_lucky: bool = True
    deadline: float = 60.0
    answers_early: bool = False  # or else only when every way back is over
    bulky_jobs: int = 0  # with this many, the results queue for the log
    is_busy: bool = False  # the subject's one slot is taken, so its seat waits at a gateway
    has_spare: bool = False  # a third worker joins when the seats have been dealt
    death: str = ""  # the subject is "killed" or "frozen", and it is the bystander that is slow

    @property
    def faults(self):
        return [*OF_CLUSTER, *(OF_RELAY if self.has_relay else OF_WORKER)]

    @property
    def jobs(self):
        return range(1, max(1, self.bulky_jobs) + 1)

    def stage(self, world, slow_at):
        """Put it on the world's agenda. Slow tasks end at `slow_at`."""
        world.at(-3.5, partial(self._hire, world, slow_at))
        for job in self.jobs:
            # With two attempts, two faults show whether the coordinator uses them up.
            world.at(-3, partial(world.create_job, job, f"job {job}", deadline=self.deadline, attempts=2))
            world.at(0, partial(world.submit, job, KEY))
        if self.is_busy:
            world.at(-3, partial(world.create_job, 9, "the other job", deadline=60))
            world.at(-2, partial(world.submit, 1, "quick"))  # so that the next starts with no free slot
            world.at(-1, partial(world.submit, 9, "long"))
        if self.has_spare:
            world.at(0.1, lambda: world.hire("spare", "b", lambda task: (world.now + QUICK_S, 1)))
        if self.death:
            world.at(DEATH_S, lambda: world.subject.die(hangs_up=self.death == "killed"))

    def _hire(self, world, slow_at):
        def quickly(task):
            return world.now + QUICK_S, 1

        def slowly(task):
            if self.is_busy and task.job != "the other job":
                return quickly(task)
            left_s = (EARLY_S if self.answers_early else slow_at) - world.elapsed
            return world.now + max(QUICK_S, left_s), BULKY if self.bulky_jobs else 1

        home = RELAY if self.has_relay else "a"
        world.subject = world.hire("subject", home, slowly, slots=1 if self.is_busy else 32)
        world.hire("bystander", "c", slowly if self.death else quickly)


def _ticks(first, count):
    return tuple(round(first + n / 100, 2) for n in range(count))


DIRECT = {
    "dealing": Scene(_ticks(DEALT_S, 3)),
    "running": Scene((0.5,), deadline=10.0),
    "unlucky": Scene((0.5,), is_lucky=False),
    "answering": Scene(_ticks(EARLY_S, 3), answers_early=True),
    "bulky": Scene((EARLY_S, 0.5), answers_early=True, bulky_jobs=6),
    "waiting": Scene((0.5, 4.0), is_busy=True),
    "spare": Scene((DEALT_S,), has_spare=True),
    "killed": Scene((DEALT_S, DEATH_S + 1), death="killed"),
    "frozen": Scene((DEATH_S,), death="frozen"),
}
SCENES = DIRECT | {f"relayed-{name}": replace(scene, has_relay=True) for name, scene in DIRECT.items()}
