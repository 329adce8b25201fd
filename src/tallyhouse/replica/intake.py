"""Takes submits in at a shard's leader, so that one job's flood costs the others little.

A batch's keys are looked up together, and what is new goes into one log entry. An input that would be refused
is refused without being logged. Where a key comes again with another question, the batch is taken in parts.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterator
from functools import partial
from itertools import chain, compress

from msgspec.structs import replace

from tallyhouse.cluster.lines import Lines, Outcome
from tallyhouse.errors import (
    Conflict,
    Invalid,
    NotFound,
    NotLeader,
    Overloaded,
    Stale,
    TallyhouseError,
    Unavailable,
)
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.question import HASH_BYTES, are_alike, have_same_content
from tallyhouse.replica.following.asking import Asking
from tallyhouse.replica.history import keys, questions, repeats
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.disks import Disks
from tallyhouse.replica.history.nan_twins import with_twins_alike
from tallyhouse.replica.history.objects import Objects
from tallyhouse.replica.history.questions import graders_of
from tallyhouse.replica.history.unspooling import spool_refusal
from tallyhouse.replica.turns import Turns
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.starting.versions import Versions
from tallyhouse.rounds.replicated.bulk import submits
from tallyhouse.rounds.replicated.cancels import goes_on, owners_with, shared_with
from tallyhouse.rounds.replicated.entry import Answered, CheckedSubmit, Command, NewKeys, Rebind, Reuse
from tallyhouse.rounds.replicated.jobs import another_input, check_fresh, input_hash_of, look_again
from tallyhouse.rounds.replicated.records import Asked, label_of, request_label
from tallyhouse.rounds.replicated.shard_state import Answer
from tallyhouse.rounds.replicated.specs import check_input
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.replicated.versions import binding
from tallyhouse.rounds.shard import Shard
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.calls import (
    ChooseVersion,
    Chosen,
    FindKey,
    Insisting,
    Refusal,
    Submit,
    SubmitMany,
    Taken,
    stem_of,
)
from tallyhouse.wire.mesh import round_key

RECOUNT_S = 0.05
COUNT_S = 0.002  # between looks at whether gateways have counted an idle job's workers
DISK_WAIT_S = 5.0
MANY_KEYS = 32  # new ones, which are logged in columns. Fewer may open in the entry that submits them.
STEP_CALLS = 512  # of a batch, that are decided one by one in a turn of the loop
LOOKUPS = 3  # that answer none of a batch, before it is sent back
REGATHER_S = LONGEST_GRACE_S + 1  # for which a call waits here for workers, and is then sent back

Commit = Callable[[list[Command | None]], Awaitable[list[Answer | None]]]
Step = CheckedSubmit | Reuse | Outcome  # the command that a submit needs, or its outcome if it needs none

_REFUSALS = Conflict, Invalid, Overloaded, Stale, Unavailable


class _UnlistedGraderError(Conflict):
    """It ends a whole run, and is not one key's."""


class _Refusals:
    """Why the shard can take no new round, which it is asked once for all the like submits of a batch."""

    def __init__(self, ask: Callable[[Submit], str], of_spool: str) -> None:
        self._ask, self.of_spool = ask, of_spool
        self._known: dict[tuple[bool, bool, str | None], str] = {}

    def of(self, call: Submit) -> str:
        if (kind := (call.needs_workers, call.is_backlog, call.version)) not in self._known:
            self._known[kind] = self._ask(call)
        return self._known[kind]


class Intake:
    def __init__(
        self,
        shard: Shard,
        archive: Archive,
        leader: Callable[[], Leader],
        commit: Commit,
        turns: Turns,
        disks: Disks,
        objects: Objects,
    ) -> None:
        """`leader` raises NotLeader on a follower. In `commit`, None only proves that it still leads."""
        self._shard, self._archive, self._leader, self._commit = shard, archive, leader, commit
        self._lines, self._turns, self._disks = Lines(self._answer), turns, disks
        self._asking = Asking(shard, archive, self._judges)
        self._objects = objects
        self._regraded: dict[bytes, bool] = {}  # by request, for the batches in hand: see Taken
        self._waiting_since: dict[int, float] = {}  # by job, so that a batch's submits share one wait

    async def submit(self, call: Submit) -> int:
        [outcome] = await self._join(await self.job(call.job), [call])
        if isinstance(outcome, TallyhouseError):
            raise outcome
        return outcome

    async def submit_many(self, call: SubmitMany) -> Taken:
        job = await self.job(call.job)
        if not call.submits or call.submits[0].needs_workers:
            await self._await_fleet(job, call)
        self._regraded |= (requests := {each.request: False for each in call.submits})
        try:
            outcomes = await self._join(job, call.submits)
        finally:
            regraded = {each for each in requests if self._regraded.pop(each, False)}
        leader = self._leader()  # a caller that met an election asks the next leader
        if any(isinstance(outcome, Conflict) for outcome in outcomes):
            questions.check_judges(job, call)  # which is no one key's conflict
            if unlisted := next((each for each in outcomes if isinstance(each, _UnlistedGraderError)), None):
                raise Conflict(*unlisted.args)
        answers = [n if isinstance(n, int) else Refusal.of(n) for n in outcomes]
        slowdown = leader.fleet.throttles.trouble(job) or job.over_budget
        lack = self._lack_of_workers(job, call) if leader.sessions.knows_fleet else ""
        held = job.restored_wait or leader.why_held(job)
        taken = Taken(answers, job.opened, job.sealed, job.submitted, lack, slowdown, job.settled, held)
        taken.going_on = [number for number in call.awaited if goes_on(self._shard.machine.jobs, job, number)]
        pairs = zip(call.submits, answers, strict=True) if regraded else ()
        taken.regraded = [n for each, n in pairs if each.request in regraded and isinstance(n, int)]
        return taken

    async def find(self, call: FindKey) -> int:
        await self._commit([None])
        job = self._shard.machine.jobs.find(call.job)
        questions.check_judges(job, call)
        rounds, _, is_unfed, _ = (await self._asking.find(job, [call.key]))[call.key]
        if is_unfed:
            return 0
        if not rounds:
            raise NotFound(f"job {job.name!r} has no round with key {call.key!r:.220}")
        judges = self._judges_now(job, call)
        answer = questions.answer_of(judges, rounds)
        if questions.is_outdated(judges, answer) or not questions.has_one_answer(job, rounds):
            answer = questions.answer_of(judges := await self._judges(job, call, [rounds]), rounds)
        if questions.is_outdated(judges, answer):
            raise questions.refusal_of_outdated(job, call, answer)
        return answer.round

    async def drain(self, job_id: int) -> None:
        """Until the job's submits that have come so far are answered."""
        if outcomes := self._lines.outcomes(job_id):
            await asyncio.wait(outcomes)

    async def count(self, job_id: int) -> int:
        return (await self.job(job_id)).stamps.count

    async def choose_version(self, call: ChooseVersion) -> Chosen:
        """For a replica that has just shown that it leads."""
        job = await self.job(call.job)
        questions.check_judges(job, call)
        tags, submitted = job.spec.need.tags, job.submitted
        if (named := job.spec.version or call.version) != UNDECIDED:
            return Chosen(named, tags, submitted, is_the_jobs=bool(job.spec.version))
        if not job.takes_inputs:
            by_key = (await self._rounds_by_key(job, call.keys)).values()
            if not any(map(questions.is_unbound, chain(*by_key))):  # or else it has yet to run its queue
                present = self._leader().fleet.versions.present(job)
                return Chosen(questions.stored_version(job, by_key, present) or None, tags, submitted)
        await self._await_count(job)
        graders = await self._graders(job, call.keys)
        sample = await self._await_choice(job, graders, call.keys)
        versions = self._leader().fleet.versions
        if (version := versions.choose(job, graders)) == UNDECIDED:
            stored = questions.stored_version(job, sample, versions.present(job, or_last=bool(sample)))
            return Chosen(stored, tags, submitted, is_firm=False)
        if job.has_queued and (others := [each for each in job.chosen if each != version]):
            kept = versions.served(job) + versions.returning(job, others)
            if gone := [each for each in others if each not in kept]:
                machine, moves = self._shard.machine, partial(binding.moves, instead_of=gone)
                async with self._turns.at_queue(job.id):
                    leader = self._leader()
                    async for cancel in repeats.cancels_for_move(machine, self._archive, job, version, moves):
                        await self._commit([cancel])
                    self.check_led_by(leader)
                    await self._commit([Rebind(job.id, version, gone)])
        return Chosen(version, tags, submitted)

    async def _await_choice(
        self, job: Job, graders: Collection[str | None], some_keys: list[str]
    ) -> list[list[Asked]]:
        """Until no fault can change a run's version. Returns its keys' rounds, if none was served."""

        def is_in_doubt(versions: Versions) -> bool:
            return versions.may_change(job, graders) or versions.may_strand(job)

        await self._await_return(job, is_in_doubt)
        if self._leader().fleet.versions.served(job):
            return []
        sample = list((await self._rounds_by_key(job, some_keys)).values())
        stored = questions.asked_of(job, chain(*sample))
        await self._await_return(job, lambda each: is_in_doubt(each) or each.may_hide_rival(job, stored))
        return sample

    async def _graders(self, job: Job, some_keys: list[str]) -> Collection[str | None]:
        """Where the job's own list may lack a version that matters, its keys' rounds add to it."""
        graders, versions = job.known_graders, self._leader().fleet.versions
        rivals = versions.served(job) + versions.returning(job, ()) if UNDECIDED in graders else []
        if len(rivals) < 2 or all(each in graders for each in rivals):
            return graders
        rounds = chain(*(await self._rounds_by_key(job, some_keys)).values())
        settled = [each for each in rounds if each.status != "unsealed"]
        return dict.fromkeys([*graders, *graders_of(job, settled)])

    async def _rounds_by_key(self, job: Job, some_keys: list[str]) -> dict[str, list[Asked]]:
        return await keys.rounds_by_key(self._shard.machine, self._archive, job, some_keys)

    async def job(self, job_id: int) -> Job:
        """A deposed leader may not know of it, so NotFound takes a commit."""
        self._leader()
        if job_id not in self._shard.machine.jobs:
            await self._commit([None])
        return self._shard.machine.jobs.find(job_id)

    def check_led_by(self, leader: Leader) -> None:
        """After a lookup, which another leader's submits would have outdated."""
        if self._leader() is not leader:
            raise NotLeader("the shard's leader changed")

    async def _join(self, job: Job, calls: list[Submit]) -> list[Outcome]:
        is_older = self._shard.machine.format < 10
        calls = [_in_any_order(call) if is_older or call.key is None else call for call in calls]
        if not (job.following and calls):
            return await self._join_line(job, calls)
        await self._commit([None])
        steps = await self._asking.translate(job, calls)
        submits = [step for step in steps if isinstance(step, Submit)]
        async with self._objects.naming(job.id, [each.input for each in submits]):
            outcomes = iter(await self._join_line(job, submits))
        return [next(outcomes) if isinstance(step, Submit) else step for step in steps]

    async def _join_line(self, job: Job, calls: list[Submit]) -> list[Outcome]:
        """A repeat of a call that took effect is never told that nothing was changed."""
        if not (refusal := self._lines.refusal(job.id)):
            return await self._lines.join(job.id, calls) if calls else []
        are_let_in = [call.resent or label_of(call) in job.labels for call in calls]
        let_in = list(compress(calls, are_let_in))
        outcomes = iter(await self._lines.join(job.id, let_in) if let_in else ())
        return [next(outcomes) if is_let_in else Overloaded(refusal) for is_let_in in are_let_in]

    async def _answer(self, job_id: int, calls: list[Submit]) -> list[Outcome]:
        outcomes: list[Outcome] = []
        stale: dict[bytes, Stale] = {}  # by the stem of a batch, whose later submits must not overtake
        for labels, firsts in _parts(calls):
            async with self._turns.at_queue(job_id):
                answers = await self._answer_part(job_id, [*firsts.values()], stale)
            outcomes += map(dict(zip(firsts, answers, strict=True)).__getitem__, labels)
        return outcomes

    async def _answer_part(
        self, job_id: int, calls: list[Submit], stale: dict[bytes, Stale], tries: int = LOOKUPS
    ) -> list[Outcome]:
        """A call that the shard sends back, since its key changed after the lookup, is looked up again."""
        outcomes = await self._look_up_and_log(job_id, calls, stale)
        if set(map(type, outcomes)) == {int}:
            return outcomes
        for call, outcome in zip(calls, outcomes, strict=True):
            if isinstance(outcome, Stale):
                stale[stem_of(call.request)] = outcome
        overtaken = [at for at, outcome in enumerate(outcomes) if isinstance(outcome, Unavailable)]
        if overtaken and (tries := tries - (len(overtaken) == len(calls))):
            again = await self._answer_part(job_id, [calls[at] for at in overtaken], stale, tries)
            for at, outcome in zip(overtaken, again, strict=True):
                outcomes[at] = outcome
        return outcomes

    async def _look_up_and_log(
        self, job_id: int, calls: list[Submit], stale: dict[bytes, Stale]
    ) -> list[Outcome]:
        """A key's old round is given out only after a commit in the same term.

        A deposed leader might not know that the job's version has changed.
        """
        await self._await_disk(job_id)
        await self._await_count(self._shard.machine.jobs.find(job_id))
        leader, machine = self._leader(), self._shard.machine
        job = machine.jobs.find(job_id)
        checked, searched = job.settled, job.submitted
        requests = [request_label(call.request) for call in calls if call.resent and call.key is not None]
        labels = list(map(label_of, calls))
        found = await keys.latest(machine, self._archive, job, [*labels, *requests])
        steps: list[Step] = []
        stamping = []
        no_spool = spool_refusal(machine.jobs, self._archive, job.spec.team, self._disks.fullest)
        refusals = _Refusals(partial(self._refusal, job), no_spool)
        like = CheckedSubmit(calls[0], checked, searched=searched, may_spool=not refusals.of_spool)
        are_new = len(calls) >= MANY_KEYS and not (found or stale) and self._leader() is leader
        if are_new and (batch := self._as_one(job, like, calls, labels, refusals)):
            answer, _ = await self._commit([batch, None])
            return list(map(_outcome, answer if isinstance(answer, list) else [answer] * len(calls)))
        now, reused_kind = self._archive.clock(), None
        for call, label in zip(calls, labels, strict=True):
            step: Step | None = stale.get(stem_of(call.request)) if stale else None
            kind = (known := found.get(label)) and questions.kind_of_repeat(call, known)
            is_like_last = known and kind and kind == reused_kind and not keys.has_expired(job, known, now)
            if step is None and known and is_like_last:
                step = known.round
            elif step is None and (call.resent or call.raw_hash or call.replace or known):
                step = await self._step(job, call, found, checked, refusals)
            elif step is None:
                step = self._ask(job, CheckedSubmit(call, checked), refusals)
            steps.append(step)
            reused_kind = kind if isinstance(step, int) else None
            if not len(steps) % STEP_CALLS:
                await asyncio.sleep(0)
                now, reused_kind = self._archive.clock(), None
            if isinstance(step, CheckedSubmit):
                step.searched, step.may_spool = searched, not refusals.of_spool
            if isinstance(step, Stale):
                stale[stem_of(call.request)] = step
            elif call.seen is not None and _must_stamp(call, step):
                stamping.append((label, call.request, call.seen))
        if not stamping and all(isinstance(step, Overloaded | Stale) for step in steps):
            return [step for step in steps if isinstance(step, TallyhouseError)]
        self.check_led_by(leader)
        commands = [step for step in steps if isinstance(step, CheckedSubmit | Reuse)]
        last = [Answered(job_id, stamping), None] if stamping else [None]
        answers = iter(await self._commit([*commands, *last]))
        outcomes = [_outcome(next(answers)) if isinstance(s, CheckedSubmit | Reuse) else s for s in steps]
        return await self._unless_taken(job_id, calls, outcomes)

    async def _unless_taken(self, job_id: int, calls: list[Submit], outcomes: list[Outcome]) -> list[Outcome]:
        """An earlier copy of a refused call may have been on its way to the log, ahead of its stamp."""
        refused = {at: c for at, c in enumerate(calls) if c.resent and not isinstance(outcomes[at], int)}
        if refused and (job := self._shard.machine.jobs.get(job_id)):
            labels = [each for c in refused.values() for each in (label_of(c), request_label(c.request))]
            found = await keys.latest(self._shard.machine, self._archive, job, labels)
            for at, call in refused.items():
                if own := _own_round(call, found):
                    outcomes[at] = _repeated(_with_known_hash(call, own), own)
        return outcomes

    def _as_one(
        self, job: Job, like: CheckedSubmit, calls: list[Submit], labels: list[bytes], refusals: _Refusals
    ) -> NewKeys | None:
        """For new keys, if each would only be logged."""
        if like.call.resent or like.call.raw_hash or like.call.replace:
            return None
        batch = submits.in_columns(like, calls) if self._ask(job, like, refusals) is like else None
        return batch if batch and submits.all_fit(self._shard.machine.jobs, batch, labels) else None

    async def _step(
        self, job: Job, call: Submit, found: dict[bytes, Asked], checked: int, refusals: _Refusals
    ) -> Step:
        """`found` has the latest rounds of its label and of its request."""
        last, has_nans = found.get(label_of(call)), bool(call.raw_hash)
        call = _with_known_hash(call, last) if has_nans else call
        command = CheckedSubmit(call, checked)
        if own := _own_round(call, found):
            return _repeated(call, own)
        if call.minds_order and last and _has_only_other_orders(call, last):
            call = replace(call, replace=True)
        if call.replace and self._turns.bars(call):
            return Stale("another call has a turn with the key")
        if last is None or (key := call.key) is None:
            return self._ask(job, command, refusals)
        try:
            if job.stamps.is_passed(label_of(call), call.request):  # it must not undo that one
                call = replace(call, replace=False, retry=False, instead_of=0)
            best, rounds = await self._round_for(job, call, key, last, has_nans)
            if _is_overtaken(call, last) and best is not rounds[0]:
                raise Stale("the key has had another round since the call was made")
            if best is not None and (call.only_finds or call.is_draft):
                call = replace(call, replace=False)  # it still shares a round that has yet to settle
            if best and best is rounds[0] and self._shard.machine.jobs.passes_over(job, best.round, call):
                best = None
            if best is not None:
                if best.status in ("complete", "partial"):
                    self._leader().fleet.bad_inputs.note_graded(job.id)
                return self._reuse(job, call, best, rounds, last.round, checked)
            questions.check_not_closed_on_another(job, call, rounds)
            if call.is_chosen and UNDECIDED in job.graders and job.spec.version is None:
                self._check_graders(job, call, rounds)
        except _REFUSALS as error:
            return error
        if _was_short(call, rounds):
            self._leader().fleet.bad_inputs.note_asked_again(job.id, call.request)
        if call.request in self._regraded and not call.instead_of:
            self._regraded[call.request] = any(asked.was_cut for asked in rounds)
        command.replaces = last.round
        command.earlier = questions.worth_remembering(rounds, job.spec.version or call.version)
        if call.is_draft and rounds and rounds[0].status != "expired":
            command.earlier = tuple(dict([(rounds[0].round, rounds[0].input_hash), *command.earlier]).items())
            command.behind = [] if call.withdraws else [asked.round for asked in rounds]
        command.outdone = last.request, last.input_hash
        return self._ask(job, command, refusals)

    def _check_graders(self, job: Job, call: Submit, rounds: list[Asked]) -> None:
        """A key that its run's sample missed may show a served version that the job's list lacks."""
        graders = graders_of(job, [each for each in rounds if each.status != "unsealed"])
        if unlisted := [each for each in graders if each not in (*job.known_graders, call.version)]:
            try:
                self._leader().fleet.versions.choose(job, [call.version, *unlisted])
            except Conflict as error:
                raise _UnlistedGraderError(*error.args) from None

    def _ask(self, job: Job, command: CheckedSubmit, refusals: _Refusals) -> Step:
        """For a submit that no round answers."""
        call = command.call
        try:
            questions.check_judges(job, call)
            if call.only_finds:
                if call.needs_workers:  # it will be submitted in earnest, so it need not wait to be refused
                    check_input(job.spec, call.input)
                return NotFound(f"key {call.key!r} has no round for this question")
            check_fresh(job, call)
            self._shard.machine.jobs.check_submit(job, call, refusals.of_spool)
            reason = refusals.of(call)
        except _REFUSALS as error:
            return error
        return Overloaded(reason) if reason else command

    def _refusal(self, job: Job, call: Submit) -> str:
        """Raises Conflict for a single submit whose version would be a guess. A run has asked already."""
        leader = self._leader()
        if not (call.is_backlog or job.spec.every) and (job.spec.version or call.version) == UNDECIDED:
            leader.fleet.versions.choose(job, job.known_graders)
        if call.needs_workers and (lack := self._lack_of_workers(job, call)):
            return leader.refusal(job) or lack
        if not call.is_backlog and (held := leader.why_held(job)) and not self._lack_of_workers(job, call):
            return f"job {job.name!r} opens its rounds in order, and {held}"
        return leader.refusal(job)

    async def _round_for(
        self, job: Job, call: Submit, key: str, last: Asked, has_nans: bool
    ) -> tuple[Asked | None, list[Asked]]:
        """And the key's rounds. Earlier ones are read only if they could change the outcome."""
        input_hash = input_hash_of(call)
        read = partial(keys.all_rounds, self._shard.machine, self._archive, job, key, call=call)
        if last.earlier and are_alike(last.input_hash, input_hash) and not call.replace:
            rounds = await read(replace(last, earlier=[]))
            best = questions.round_for(call, input_hash, await self._judges(job, call, [rounds]), rounds)
            if best and questions.is_whole(best) and not questions.is_unbound(best):
                return best, rounds
        rounds = await read(last)
        if has_nans:
            rounds = await with_twins_alike(self._archive, call, rounds)
        judges = await self._judges(job, call, [rounds])
        best = questions.round_for(call, input_hash, judges, rounds)
        if best is None or not questions.is_unbound(best) or self._may_take_unbound(job, call, best.round):
            return best, rounds
        if best.round > job.opened and self._leader().fleet.versions.may_hide(job, call.version):
            await self._await_return(job, lambda versions: versions.may_hide(job, call.version))
            raise look_again()  # a second round for a version that is served would pay twice
        if not call.replace and not questions.is_current(best.input_hash, judges, rounds):
            raise another_input(call, questions.answer_of(judges, rounds).round)
        return None, rounds

    def _may_take_unbound(self, job: Job, call: Submit, number: int) -> bool:
        """A queued input is then bound to the call's version, which must not keep it from its workers."""
        if call.version == UNDECIDED:
            return True
        if number <= job.opened:  # perhaps since it was looked up, and under this very version
            round_ = self._shard.machine.rounds.get(round_key(job.id, number))
            return call.is_chosen or (round_ is not None and round_.version == call.version)
        served = self._leader().fleet.versions.served(job)
        may_wait = call.is_backlog and not (served or call.needs_workers or job.queued(number).is_single)
        return may_wait or call.version in served

    def _reuse(
        self, job: Job, call: Submit, best: Asked, rounds: list[Asked], latest: int, checked: int
    ) -> Reuse | int:
        """Nothing is logged unless the key goes back to an earlier input, or an unsettled round changes."""
        input_hash = input_hash_of(call)
        judges = self._judges_now(job, call)
        goes_back = call.replace and not questions.is_foremost(input_hash, judges, rounds)
        is_queued = job.opened < best.round <= job.submitted and not job.has_settled(best.round)
        queue = [job.queued(best.round)] if is_queued else []
        is_shared = any(queued.is_withdrawn or shared_with(job, queued, call) != queued for queued in queue)
        if round_ := self._shard.machine.open.get(round_key(job.id, best.round)):
            is_shared = owners_with(round_.asked, call) != round_.asked.owners
        if not goes_back and not is_shared:
            return best.round
        check_fresh(job, call)
        binds = bool(queue) and questions.is_unbound(best) and call.version != UNDECIDED
        order = list(dict.fromkeys(asked.round for asked in (best, *rounds))) if goes_back else []
        return Reuse(
            replace(call, input=b"", input_hash=input_hash), checked, latest, best.round, order, binds
        )

    async def _judges(self, job: Job, call: Insisting, by_key: list[list[Asked]]) -> questions.Judges:
        """For a call that one of these rounds may answer, once no fault can be hiding other judges."""
        if by_key and _is_free(job, call) and job.takes_inputs:
            stored = questions.asked_of(job, chain(*by_key))
            grades = {tuple(graders_of(job, rounds)) for rounds in by_key}

            def is_in_doubt(versions: Versions) -> bool:
                hides_grader = any(versions.may_hide_grader(job, graded) for graded in grades)
                return hides_grader or versions.may_hide_rival(job, stored)

            await self._await_return(job, is_in_doubt)
        return self._judges_now(job, call)

    def _judges_now(self, job: Job, call: Insisting) -> questions.Judges:
        present = self._leader().fleet.versions.present(job) if _is_free(job, call) else []
        return questions.judges_for(job, call, present)

    async def _await_return(self, job: Job, is_in_doubt: Callable[[Versions], bool]) -> None:
        while is_in_doubt(self._leader().fleet.versions):
            clock = asyncio.get_running_loop().time()
            self._waiting_since = {
                id: at for id, at in self._waiting_since.items() if clock < at + 2 * REGATHER_S
            }
            if clock > self._waiting_since.setdefault(job.id, clock) + REGATHER_S:
                raise Unavailable(
                    "the cluster has yet to hear which versions its workers have; "
                    "a call that names one for a graded key need not wait"
                )
            await asyncio.sleep(RECOUNT_S)
            if not is_in_doubt(self._leader().fleet.versions):
                self._waiting_since.pop(job.id, None)

    async def _await_disk(self, job_id: int) -> None:
        """A driver that spools faster than history is written is slowed before it is refused."""
        for _ in range(round(DISK_WAIT_S / RECOUNT_S)):
            if not (self._archive.is_behind and job_id in self._shard.machine.jobs.spools.jobs):
                return
            await asyncio.sleep(RECOUNT_S)

    async def _await_count(self, job: Job) -> None:
        """Gateways count no workers for an idle job, so a call that may start a round asks them first."""
        if self._leader().awaits_count(job):
            await self._commit([None])  # which also sends the request
            while self._leader().awaits_count(job):
                await asyncio.sleep(COUNT_S)

    async def _await_fleet(self, job: Job, call: Insisting) -> None:
        """A leader that has yet to hear of all workers does not claim that they are too few."""
        await self._await_count(job)
        for _ in range(round(REGATHER_S / RECOUNT_S)):
            if self._leader().sessions.knows_fleet or not self._lack_of_workers(job, call):
                return
            await asyncio.sleep(RECOUNT_S)

    def _lack_of_workers(self, job: Job, call: Insisting) -> str:
        versions = self._leader().fleet.versions
        lack = versions.lack(job, call.version)
        if lack and versions.served(job):
            return f"{lack}. A call keeps to one version, so start again to use another"
        return lack


def _is_free(job: Job, call: Insisting) -> bool:
    """Whether the versions that are served decide which rounds answer it."""
    return job.spec.version is None and call.version == UNDECIDED


def _in_any_order(call: Submit) -> Submit:
    """As it must be if it has no key, or before format 10."""
    return replace(call, input_hash=call.input_hash[:HASH_BYTES], minds_order=False, is_draft=False)


def _has_only_other_orders(call: Submit, last: Asked) -> bool:
    """Whether its key has had the input in another order, and no other input."""
    known, own = [last.input_hash, *(input_hash for _, input_hash in last.earlier)], input_hash_of(call)
    return all(have_same_content(each, own) for each in known) and not all(
        are_alike(each, own) for each in known
    )


def _with_known_hash(call: Submit, last: Asked | None) -> Submit:
    """The one of its two by which its key knows the input."""
    known = [last.input_hash, *(input_hash for _, input_hash in last.earlier)] if last else []
    return replace(
        call, input_hash=call.raw_hash if call.raw_hash in known else call.input_hash, raw_hash=b""
    )


def _is_overtaken(call: Submit, last: Asked) -> bool:
    """Whether its sender had not seen the key's latest round, which is not of its own batch."""
    is_unseen = call.seen_round is not None and last.round > call.seen_round
    return is_unseen and stem_of(call.request) != stem_of(last.request)


def _was_short(call: Submit, rounds: list[Asked]) -> bool:
    """In an earlier run, for this input and version."""
    same = (each for each in rounds if call.version in (each.version, UNDECIDED))
    return not call.instead_of and any(
        asked.status == "short" and are_alike(asked.input_hash, input_hash_of(call)) for asked in same
    )


def _parts(calls: list[Submit]) -> Iterator[tuple[list[bytes], dict[bytes, Submit]]]:
    """In order: each call's label, and each label's first call. The others share its outcome."""
    labels = list(map(label_of, calls))
    if len(firsts := dict(zip(labels, calls, strict=True))) == len(calls):
        yield labels, firsts
        return
    labels, firsts = [], {}
    for call in calls:
        first = firsts.setdefault(label := label_of(call), call)
        if first is not call and not _are_alike(first, call):
            yield labels, firsts
            labels, firsts = [], {label: call}
        labels.append(label)
    yield labels, firsts


def _are_alike(first: Submit, call: Submit) -> bool:
    """A call that is resent may have an outcome of its own already."""
    shares_fate = not call.resent or stem_of(call.request) == stem_of(first.request)
    return shares_fate and replace(call, request=first.request) == first


def _must_stamp(call: Submit, step: Step) -> bool:
    """Whatever its outcome. A `replace` that finds its input in place still outdoes any earlier one."""
    return (call.resent and not isinstance(step, Unavailable)) or (call.replace and isinstance(step, int))


def _own_round(call: Submit, found: dict[bytes, Asked]) -> Asked | None:
    """The one that a copy of this very call started."""
    last = found.get(label_of(call))
    return last if last and call.request == last.request else found.get(request_label(call.request))


def _repeated(call: Submit, last: Asked) -> Outcome:
    return (
        last.round
        if have_same_content(input_hash_of(call), last.input_hash)
        else another_input(call, last.round)
    )


def _outcome(answer: Answer | None) -> Outcome:
    assert isinstance(answer, int | TallyhouseError)
    return answer
