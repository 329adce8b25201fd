"""Jobs with budgets, whose tasks save and spend. The other checkers of time and status know of no budget.

Beside promises 1 and 2 and the twin, three things are held:

- Once confirmed spend has reached a job's budget, no more of its runs begin than the workers have slots.
- Each entry files under seats just what it adds to a job's spend.
- A task never leaves a gateway with an older state than one that its seat's last worker knew to be kept.
"""

import math
import tempfile
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.model.notes import SeatSpend
from tallyhouse.rounds.replicated import notes
from tallyhouse.wire.frames import BUDGET_PROTOCOL
from tallyhouse.wire.history import one_by_one
from tallyhouse.worker.confirmations import Confirmation
from tallyhouse.worker.task import TaskNote
from tests.sim.system import promises
from tests.sim.system import world as worlds
from tests.sim.system.clients import Clients
from tests.sim.system.seams import simulated
from tests.sim.system.twin import twinned
from tests.sim.system.worker import Worker
from tests.sim.system.workloads import Workload

PAID = Workload(
    share=0,
    catalog_share=0,
    shards=(1,),
    jobs=(1,),
    workers=(3, 4, 5),
    drifts=(0.0, 0.01),
    versions=((None,),),
    kinds=("vote",),
    relays=(0, 0, 1, 2),
    slots=(1, 1, 2),
    deadlines_s=(3.0, 6.0),
    patiences_s=(None,),
    attempts=(1, 3, 5),
    periods_s=(None, None, None, 0.25),
    closing_rules=("default",),
    flaws=(0, 0.3),
    fanout_shares=(0.01, 0.5, 1.0),
    waves=(None, None, 2),
    retries=(0, 0, 1, 50),
    bursts=(4, 12),
    most_rounds=24,
    fault_gaps_s=(0.4, 1.0, 2.0),
    slow_minority=1e-9,
    fast_s=0.3,
)
POLL_S = 0.05


class PaidWorker(Worker):
    """Each run saves as it begins, and spends as it ends."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self.core.hello.notes, self.core.hello.up_to = True, BUDGET_PROTOCOL
        self._greedy = False
        self._confirmations = []  # the core holds them weakly

    def resend(self, most):
        """It paces its bytes, so none may be written past its core."""

    def _start(self, task, assignment):
        self.world.given.append((assignment, task.saved))
        super()._start(task, assignment)

    def _run(self, task):
        if task.outcome:
            return
        if self.world.closing:
            self._retries = 0  # its provider's refusals end with the other faults, or the job stays slowed
        if self.core.may_run_again(task, self.process.time()):
            self.world.runs.append(self.clock.now)
            state = [self.name, self.clock.now]
            kept = self.world.kept[task.note.work[:3]]
            self._note(
                TaskNote(task.ticket, values.encode(state)), lambda: kept.append((self.clock.now, state))
            )
            super()._run(task)
        elif self.process.time() < task.deadline:
            self.process.call_later(POLL_S, self._run, task)
        self._follow()

    def _ask_to_retry(self, task):
        self._spend(task)
        super()._ask_to_retry(task)

    def _finish(self, task):
        self._spend(task)
        super()._finish(task)

    def _spend(self, task):
        self._note(TaskNote(task.ticket, amounts={"usd": 1}), lambda: self.world.paid.append(self.clock.now))

    def _note(self, note, on_confirmed):
        self._confirmations.append(confirmation := Confirmation())
        confirmation.when_settled(lambda answer: answer.refusal or on_confirmed())
        self.core.note(note, self.process.time(), confirmation)


class PaidClients(Clients):
    async def _change(self, **fields):
        """Queued inputs outlast a close, so the budget is lifted first."""
        if fields.get("state") == "closed":
            self.world.lifted_at = self.world.clock.now
            await super()._change(spec={"budget": {"usd": 1e9}})
        return await super()._change(**fields)


class PaidWorld(worlds.World):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.budget, self.lifted_at = self.stream("budget").choice([1, 5, 15]), math.inf
        self.runs, self.paid, self.given, self.kept = [], [], [], defaultdict(list)

    def add_worker(self):
        self.workers.append(PaidWorker(self, f"w{len(self.seen.workers)}"))

    def plan_jobs(self):
        for plan in super().plan_jobs():
            plan.spec = replace(plan.spec, budget={"usd": self.budget})
            yield plan

    def findings(self):
        yield from promises.exactly_once(self.seen)
        yield from promises.one_seal(self.seen)
        gone_at = self.paid[self.budget - 1] if len(self.paid) >= self.budget else math.inf
        past = sum(gone_at < at < self.lifted_at for at in self.runs)
        if past > (slots := sum(worker.slots for worker in self.seen.workers.values())):
            yield f"{past} runs began past the budget, which went at {gone_at:.3f}, with {slots} slots"
        for task, got in self.given:
            for at, (worker, saved_at) in self.kept[task.work[:3]]:
                if at < task.issued_at and (got is None or (got[0] == worker and got[1] < saved_at)):
                    yield f"{task} had {got}, though {worker}'s of {saved_at:.3f} was confirmed at {at:.3f}"
        self.seen.tally.update(
            budgets_gone=gone_at < self.lifted_at, resumed=sum(bool(got) for _, got in self.given)
        )


def record_checked(machine, entry, record=notes.record):
    jobs = [job for job in machine.jobs.values() if job.state != "deleted"]
    before, stored = sum(job.spent.get("usd", 0) for job in jobs), len(machine.records)
    record(machine, entry)
    parts = [decode(each.body, type=list[SeatSpend]) for each in one_by_one(machine.records[stored:])]
    filed = sum(part.amounts["usd"] for some in parts for part in some)
    assert filed == sum(job.spent.get("usd", 0) for job in jobs) - before


def simulate_paid(seed, verbose=False):
    """Returns a tally, with what the twin's entries held."""
    with (
        twinned(seed) as held,
        simulated(ticking=seed % 4 == 3),
        patch.object(worlds, "Clients", PaidClients),
        patch.object(notes, "record", record_checked),
        tempfile.TemporaryDirectory(prefix="tallyhouse-sim-", dir=worlds.MEMORY) as folder,
    ):
        world = PaidWorld(seed, Path(folder), verbose, PAID)
        try:
            world.run((), None)
        finally:
            world.end()
    if findings := list(world.findings()):
        raise promises.Broken(*((1, text) for text in findings))
    return world.seen.tally + held
