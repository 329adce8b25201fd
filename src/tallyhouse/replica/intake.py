"""Takes submits in at a shard's leader, so that one job's flood costs the others little.

A batch's keys are looked up together, and what is new goes into one log entry. An input that would be refused
is refused without being logged.
"""

import asyncio
from collections.abc import Awaitable, Callable

from tallyhouse.cluster.lines import Lines, Outcome
from tallyhouse.errors import Conflict, Invalid, NotFound, NotLeader, Overloaded, TallyhouseError
from tallyhouse.replica import keys
from tallyhouse.replica.archive import Archive
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.replicated.entry import CheckedSubmit, Command
from tallyhouse.rounds.replicated.jobs import check_same_input, input_hash_of
from tallyhouse.rounds.replicated.machine import Answer
from tallyhouse.rounds.replicated.records import Asked, key_label, label_of
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.text import counted
from tallyhouse.wire.calls import FindKey, Refusal, Submit, SubmitMany, Taken

Commit = Callable[[list[Command | None]], Awaitable[list[Answer | None]]]


class Intake:
    def __init__(self, shard: Shard, archive: Archive, leader: Callable[[], Leader], commit: Commit) -> None:
        """`leader` raises NotLeader on a follower. In `commit`, None only proves that it still leads."""
        self._shard, self._archive, self._leader, self._commit = shard, archive, leader, commit
        self._lines = Lines(self._answer)

    async def submit(self, call: Submit) -> int:
        outcome = await self._join(await self._job(call.job), call)
        if isinstance(outcome, TallyhouseError):
            raise outcome
        return outcome

    async def submit_many(self, call: SubmitMany) -> Taken:
        job = await self._job(call.job)
        outcomes = await asyncio.gather(*(self._join(job, submit) for submit in call.submits))
        self._leader()  # a caller that met an election asks the next leader
        answers = [n if isinstance(n, int) else Refusal(type(n).__name__, str(n)) for n in outcomes]
        return Taken(answers, job.opened, job.sealed, self._lack_of_workers(job))

    async def find(self, call: FindKey) -> int:
        await self._commit([None])
        machine, label = self._shard.machine, key_label(call.key)
        job = machine.jobs.find(call.job)
        found = await keys.latest(machine, self._archive, job, [label])
        if label not in found:
            raise NotFound(f"job {job.name!r} has no round with key {call.key!r:.220}")
        return found[label].round

    async def _job(self, job_id: int) -> Job:
        self._leader()
        if job_id not in self._shard.machine.jobs:
            await self._commit([None])
        return self._shard.machine.jobs.find(job_id)

    def _join(self, job: Job, call: Submit) -> asyncio.Future[Outcome]:
        """A repeat of a call that took effect is never told that nothing was changed."""
        if (refusal := self._lines.refusal(job.id)) and label_of(call) not in job.labels:
            refused: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
            refused.set_result(Overloaded(refusal))
            return refused
        return self._lines.join(job.id, call)

    async def _answer(self, job_id: int, calls: list[Submit]) -> list[Outcome]:
        """A key's old round is given out only after a commit in the same term.

        A deposed leader might not know that the job's version has changed.
        """
        leader, machine = self._leader(), self._shard.machine
        job = machine.jobs.find(job_id)
        checked = job.sealed
        found = await keys.latest(machine, self._archive, job, list(map(label_of, calls)))
        refusal = leader.refusal, self._lack_of_workers(job)
        steps = [await self._step(job, call, found.get(label_of(call)), checked, *refusal) for call in calls]
        if all(isinstance(step, Overloaded) for step in steps):
            return [step for step in steps if isinstance(step, Overloaded)]
        if self._leader() is not leader:
            raise NotLeader("the shard's leader changed")
        commands = [step for step in steps if isinstance(step, CheckedSubmit)]
        answers = iter(await self._commit([*commands, None]))
        return [_outcome(next(answers)) if isinstance(step, CheckedSubmit) else step for step in steps]

    async def _step(
        self, job: Job, call: Submit, asked: Asked | None, checked: int, blocked: str, lack_of_workers: str
    ) -> CheckedSubmit | Outcome:
        """The command that a call needs, or its outcome if it needs none."""
        try:
            if asked is not None:
                check_same_input(call, asked.round, input_hash_of(call) == asked.input_hash)
                if not await keys.asks_again(self._archive, job, call, asked):
                    return asked.round
            self._shard.machine.jobs.check_submit(job, call)
        except (Conflict, Invalid, Overloaded) as error:
            return error
        if reason := blocked or (call.needs_workers and lack_of_workers):
            return Overloaded(reason)
        return CheckedSubmit(call, checked, replaces=asked.round if asked else 0)

    def _lack_of_workers(self, job: Job) -> str:
        spec = job.spec
        live = self._leader().fleet.eligible(spec)
        if live >= spec.floor_count:
            return ""
        return (
            f"its floor needs {counted(spec.floor_count, 'live worker')} with {spec.worker_needs}, "
            f"and there {'is' if live == 1 else 'are'} {live:,}"
        )


def _outcome(answer: Answer | None) -> Outcome:
    assert isinstance(answer, int | TallyhouseError)
    return answer
