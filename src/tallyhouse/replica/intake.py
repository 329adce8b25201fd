"""Takes submits in at a shard's leader, so that one job's flood costs the others little.

A batch's keys are looked up together, and what is new goes into one log entry. An input that would be refused
is refused without being logged.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from tallyhouse.cluster.lines import Lines, Outcome
from tallyhouse.errors import Conflict, Invalid, NotFound, NotLeader, Overloaded, TallyhouseError, Unavailable
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, describe_version
from tallyhouse.replica import keys, questions
from tallyhouse.replica.archive import Archive
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.replicated.entry import CheckedSubmit, Command
from tallyhouse.rounds.replicated.jobs import another_input, input_hash_of
from tallyhouse.rounds.replicated.machine import Answer
from tallyhouse.rounds.replicated.records import Asked, key_label, label_of
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.text import counted
from tallyhouse.wire.calls import (
    FindKey,
    FindVersions,
    Insisting,
    Refusal,
    Submit,
    SubmitMany,
    Taken,
    Versions,
)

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
        if any(isinstance(outcome, Conflict) for outcome in outcomes):
            questions.check_judges(job, call)  # which is no one key's conflict
        answers = [n if isinstance(n, int) else Refusal(type(n).__name__, str(n)) for n in outcomes]
        slowdown = self._leader().fleet.throttles.slowdown(job)
        return Taken(answers, job.opened, job.sealed, self._lack_of_workers(job, call), slowdown)

    async def find(self, call: FindKey) -> int:
        await self._commit([None])
        job = self._shard.machine.jobs.find(call.job)
        judges = self._judges(job, call)
        rounds = await self._rounds_of(job, [call.key])
        if not rounds:
            raise NotFound(f"job {job.name!r} has no round with key {call.key!r:.220}")
        return questions.latest_by(judges, rounds).round

    async def versions(self, call: FindVersions) -> Versions:
        await self._commit([None])
        job = self._shard.machine.jobs.find(call.job)
        questions.check_judges(job, call)
        tags, submitted = job.spec.need.tags, job.opened + len(job.queue)
        if (named := job.spec.version or call.version) != UNDECIDED:
            return Versions([named], named, tags, submitted)
        rounds = await self._rounds_of(job, call.keys)
        rounds = [asked for asked in rounds if asked.needs == tags and asked.version != ANY_VERSION]
        grades = Counter(asked.version for asked in rounds if asked.status != "short")
        if self._served(job):
            return Versions(self._leader().fleet.for_a_run(job, grades), UNDECIDED, tags, submitted)
        stored = max(
            (asked.version for asked in rounds),
            key=lambda version: (grades[version], version == job.last_version),
            default=UNDECIDED,
        )
        has_no_choice = stored == UNDECIDED and (bool(rounds) or not job.takes_inputs)
        return Versions([], None if has_no_choice else stored, tags, submitted)

    async def _rounds_of(self, job: Job, some_keys: list[str]) -> list[Asked]:
        machine = self._shard.machine
        found = await keys.latest(machine, self._archive, job, list(map(key_label, some_keys)))
        each_keys = [await keys.all_rounds(machine, self._archive, job, last) for last in found.values()]
        return [asked for rounds in each_keys for asked in rounds]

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
        """A call that the shard sends back, since another with its key came first, is looked up again."""
        outcomes = await self._look_up_and_log(job_id, calls)
        overtaken = [at for at, outcome in enumerate(outcomes) if isinstance(outcome, Unavailable)]
        if 0 < len(overtaken) < len(calls):
            again = await self._answer(job_id, [calls[at] for at in overtaken])
            for at, outcome in zip(overtaken, again, strict=True):
                outcomes[at] = outcome
        return outcomes

    async def _look_up_and_log(self, job_id: int, calls: list[Submit]) -> list[Outcome]:
        """A key's old round is given out only after a commit in the same term.

        A deposed leader might not know that the job's version has changed.
        """
        leader, machine = self._leader(), self._shard.machine
        job = machine.jobs.find(job_id)
        checked = job.sealed
        found = await keys.latest(machine, self._archive, job, list(map(label_of, calls)))
        steps = [await self._step(job, call, found.get(label_of(call)), checked) for call in calls]
        if all(isinstance(step, Overloaded) for step in steps):
            return [step for step in steps if isinstance(step, Overloaded)]
        if self._leader() is not leader:
            raise NotLeader("the shard's leader changed")
        commands = [step for step in steps if isinstance(step, CheckedSubmit)]
        answers = iter(await self._commit([*commands, None]))
        return [_outcome(next(answers)) if isinstance(step, CheckedSubmit) else step for step in steps]

    async def _step(
        self, job: Job, call: Submit, last: Asked | None, checked: int
    ) -> CheckedSubmit | Outcome:
        """The command that a call needs, or its outcome if it needs none. `last` is of its label."""
        command = CheckedSubmit(call, checked)
        try:
            if last is None:
                questions.check_judges(job, call)
            elif call.key is None or call.request == last.request:
                return _repeated(call, last)
            else:
                number, rounds = await self._round_for(job, call, last)
                if number is not None:
                    return number
                command.replaces, command.earlier = last.round, questions.worth_remembering(rounds)
            self._shard.machine.jobs.check_submit(job, call)
        except (Conflict, Invalid, Overloaded, Unavailable) as error:
            return error
        if reason := self._leader().refusal or (call.needs_workers and self._lack_of_workers(job, call)):
            return Overloaded(reason)
        return command

    async def _round_for(self, job: Job, call: Submit, last: Asked) -> tuple[int | None, list[Asked]]:
        """And the key's rounds. Earlier ones are read only if the latest is not the wanted grade."""
        judges, input_hash = self._judges(job, call), input_hash_of(call)
        is_wanted = judges.were_asked(last) and last.input_hash == input_hash and last.status != "short"
        if is_wanted and (number := questions.round_for(call, input_hash, judges, [last])):
            return number, [last]
        rounds = await keys.all_rounds(self._shard.machine, self._archive, job, last, call)
        return questions.round_for(call, input_hash, judges, rounds), rounds

    def _judges(self, job: Job, call: Insisting) -> questions.Judges:
        is_free = job.spec.version is None and call.version == UNDECIDED
        return questions.judges_for(job, call, self._served(job) if is_free else [])

    def _served(self, job: Job) -> list[str | None]:
        """An old version's grades must not be given out just because a new one's workers are reconnecting."""
        fleet = self._leader().fleet
        served = fleet.served(job)
        if not served and job.takes_inputs and job.sealed and fleet.is_regathering:
            raise Unavailable("the cluster has yet to hear which versions its workers have")
        return served

    def _lack_of_workers(self, job: Job, call: Insisting) -> str:
        spec, live = job.spec, self._leader().fleet.live_by_version(job.spec)
        is_bound = spec.version is None and call.version != UNDECIDED
        count = live.pop(call.version, 0) if is_bound else max(live.values(), default=0)
        if count >= spec.floor_count:
            return ""
        wanted = replace(spec, version=call.version) if is_bound else spec
        lack = (
            f"its floor needs {counted(spec.floor_count, 'live worker')} with {wanted.worker_needs}, "
            f"and there {'is' if count == 1 else 'are'} {count:,}"
        )
        others = [f"{n:,} with {describe_version(version)}" for version, n in live.items() if n and is_bound]
        if not others:
            return lack
        return (
            f"{lack}. Live: {', '.join(others)}. A call keeps to one version, so start again to use another"
        )


def _repeated(call: Submit, last: Asked) -> Outcome:
    return last.round if input_hash_of(call) == last.input_hash else another_input(call, last.round)


def _outcome(answer: Answer | None) -> Outcome:
    assert isinstance(answer, int | TallyhouseError)
    return answer
