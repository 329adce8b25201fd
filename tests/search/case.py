"""One scene with some faults in it: running it, and judging its seals by promise 4."""

import traceback
from functools import partial
from typing import NamedTuple

from tests.search.faults import FAULTS, Moot
from tests.search.scenes import DEATH_S, KEY, SCENES
from tests.search.world import World
from tests.sim.system.evidence import WAY_BACK_S
from tests.sim.system.seen import default_patience_s

OWN_TROUBLE_S = WAY_BACK_S - 0.3  # one that its own trouble keeps away for longer after a beat may be dropped
SLOW_S = 5.0  # from the last fault to the end of a slow task: time to notice a loss, and come back
SETTLE_S = 2 * WAY_BACK_S  # from the end of all faults and tasks to the seal, if no worker has died
BULKY_S = 1.0  # more, for each result that is slow to log

PASSED, EXCUSED, MOOT = "passed", "excused", "moot"
DROPPED = "dropped"  # the seat of a live worker left the base, though it was back in time
STRANDED = "stranded"  # likewise, after the coordinator had kept the worker away for longer than it may
STUCK = "stuck"  # a round stayed open with nothing left to wait for
CRASHED = "crashed"


class Strike(NamedTuple):
    at: float
    fault: str

    def __str__(self):
        return f"{self.fault}@{self.at:g}"

    @classmethod
    def parse(cls, text):
        fault, _, at = text.partition("@")
        if fault not in FAULTS:
            raise ValueError(text)
        return cls(float(at), fault)


class Verdict(NamedTuple):
    kind: str
    why: str = ""

    @property
    def is_failure(self):
        return self.kind not in (PASSED, EXCUSED, MOOT)


class Case(NamedTuple):
    scene: str
    strikes: tuple[Strike, ...] = ()

    def __str__(self):
        return " ".join([self.scene, *map(str, self.strikes)])

    @classmethod
    def parse(cls, text):
        scene, *strikes = text.split()
        return cls(scene, tuple(map(Strike.parse, strikes)))

    @property
    def command(self):
        return f".venv/bin/python -m tests.search replay {self}"

    def judge(self):
        return self._run(World(SCENES[self.scene], is_traced=False))

    def explain(self):
        """Its verdict, and a trace of how it came about."""
        world = World(SCENES[self.scene], is_traced=True)
        verdict = self._run(world)
        return verdict, "\n".join([*world.trace, f"{verdict.kind}: {verdict.why}", self.command])

    def _may_die_unseen(self):
        """Or else its closed connection shows it, and the round waits 3 s at most."""
        return SCENES[self.scene].death == "frozen" or bool(self.strikes)

    def _run(self, world):
        scene = world.scene
        slow_at = max([DEATH_S * bool(scene.death), *(strike.at for strike in self.strikes)]) + SLOW_S
        calm_at = max([slow_at, *(strike.at + FAULTS[strike.fault].lasts_s for strike in self.strikes)])
        if scene.death:
            calm_at += (
                max(0, default_patience_s(scene.deadline, is_only_chance=True) - WAY_BACK_S)
                * self._may_die_unseen()
            )
        scene.stage(world, slow_at)
        for strike in self.strikes:
            world.at(strike.at, partial(_strike, world, strike.fault))
        try:
            verdict = _watch(world, calm_at + SETTLE_S + BULKY_S * scene.bulky_jobs)
        except Moot:
            return Verdict(MOOT, "the last fault had nothing to strike")
        except Exception:
            return Verdict(CRASHED, traceback.format_exc())
        if not verdict.is_failure and any(strike.at > world.elapsed for strike in self.strikes):
            return Verdict(MOOT, "the round sealed before the last fault")
        return verdict


def _strike(world, fault):
    world.note(f"FAULT {fault}")
    FAULTS[fault].strike(world)


def _watch(world, until):
    unsealed, seen = set(world.scene.jobs), 0
    verdict = Verdict(PASSED, "every seal counts every live worker")
    while unsealed:
        if world.elapsed > until:
            return Verdict(STUCK, f"job {min(unsealed)} is still open at {until:.1f} s")
        world.tick()
        for seal in world.seals[seen:]:
            seen += 1
            world.note(f"{seal.job} seals {_described(seal)}")
            if seal.key == KEY:
                unsealed.remove(seal.job_id)
                if (judged := _judge_seal(seal, world.workers)).is_failure:
                    return judged
                verdict = judged if judged.kind == EXCUSED else verdict
    return verdict


def _judge_seal(seal, workers):
    base = seal.fresh + seal.owed
    live = [worker for worker in workers if worker.is_alive]
    if base >= min(seal.fanout, len(live)):
        return Verdict(PASSED)
    due = [worker for worker in live if worker.cut_off_s <= OWN_TROUBLE_S]
    if base >= len(due):
        return Verdict(EXCUSED, "a worker's own connection kept it away")
    away_s = max(worker.away_s for worker in due)
    why = (
        f"{seal.job} sealed {_described(seal)}; {len(due)} workers live, and away for {away_s:.2f} s at most"
    )
    return Verdict(STRANDED if away_s > WAY_BACK_S else DROPPED, why)


def _described(seal):
    counts = {name: getattr(seal, name) for name in ("fresh", "owed", "silent", "failed", "unoffered")}
    return f"{seal.status} with " + ", ".join(f"{count} {name}" for name, count in counts.items() if count)
