"""A shard replica's application: carries gateways' reports and clients' commands to the pure shard."""

import asyncio
import itertools
import logging
import random
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from time import monotonic, thread_time
from typing import Any

from tallyhouse.cluster.tasks import next_beat
from tallyhouse.consensus.placement import SHORT_OF_CPU, SHORT_OF_DISK
from tallyhouse.errors import Conflict, NotFound, NotLeader, Overloaded, TallyhouseError, Unavailable
from tallyhouse.formats.numbers import Formats
from tallyhouse.formats.older import as_of
from tallyhouse.model.explaining.timeline import Times
from tallyhouse.model.job import JobInfo
from tallyhouse.model.teams import Viewer, listed_name, sees_job
from tallyhouse.replica import withdrawn
from tallyhouse.replica.anchor import Anchor, check_clock
from tallyhouse.replica.app import App, Replica
from tallyhouse.replica.crowding import Crowding
from tallyhouse.replica.demand import Demand
from tallyhouse.replica.following.feeder import Feeder
from tallyhouse.replica.following.inputs import Sources
from tallyhouse.replica.history import ages, repeats, upgrading
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.confirming import Confirmer
from tallyhouse.replica.history.disks import Disks
from tallyhouse.replica.history.exports import Exports
from tallyhouse.replica.history.objects import Objects
from tallyhouse.replica.history.peers import Peers
from tallyhouse.replica.history.reads import Reads
from tallyhouse.replica.history.recent import RecentSeals
from tallyhouse.replica.history.reinstating import Reinstater
from tallyhouse.replica.history.tables import Tables
from tallyhouse.replica.history.times import read_times
from tallyhouse.replica.history.unshelving import Unshelver
from tallyhouse.replica.history.unspooling import Unspooler, sparing_others
from tallyhouse.replica.intake import Intake
from tallyhouse.replica.leader_probe import LeaderProbe
from tallyhouse.replica.listing import page_of
from tallyhouse.replica.memory_budgets import MemoryBudgets
from tallyhouse.replica.round_errors import RoundErrors
from tallyhouse.replica.routes import Routes
from tallyhouse.replica.served import ServedLog
from tallyhouse.replica.service import StoredShard
from tallyhouse.replica.starvation import Starvation
from tallyhouse.replica.strain import Strain
from tallyhouse.replica.turns import Turns
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import Answered, Command
from tallyhouse.rounds.replicated.following.links import described
from tallyhouse.rounds.replicated.job_table import NO_SUCH_JOB
from tallyhouse.rounds.replicated.jobs import check_change, is_repeat
from tallyhouse.rounds.replicated.keeping import trims
from tallyhouse.rounds.replicated.shard_state import Answer
from tallyhouse.rounds.replicated.specs import changed_spec
from tallyhouse.rounds.replicated.stamps import labels_of
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.storage.record import owner_of
from tallyhouse.wire.backup import BackupCall, Export, ExportHistory, Place, ReadIndex
from tallyhouse.wire.calls import (
    AbandonGaps,
    ChangeJob,
    ChooseVersion,
    ConfirmJob,
    ConfirmUnlisted,
    CreateJob,
    DescribeJob,
    DescribeRound,
    FindKey,
    FindShort,
    JobCall,
    JobSize,
    ListJobs,
    ListNames,
    NamedJob,
    PlanTrim,
    ReadClock,
    ReadCount,
    ReadDetail,
    ReadDetails,
    ReadEvents,
    ReadInputs,
    ReadPage,
    ReadSeals,
    ReadSizes,
    ReadTable,
    ReadTimes,
    ReadWaiting,
    Recall,
    ReplicaStatus,
    RoundRead,
    ShardCall,
    ShardSizes,
    Submit,
    SubmitMany,
    TakeTurn,
    TrimJob,
)
from tallyhouse.wire.clock import ClockEstimate
from tallyhouse.wire.disks import DiskRoom, MemoryRoom
from tallyhouse.wire.history import FindStrays, HistoryCall, ReadLineage, Reinstate
from tallyhouse.wire.mesh import IDLE_BEAT_S, Clock
from tallyhouse.wire.pins import PinCall
from tallyhouse.wire.transport.link import Link

CLOCK_S = 0.1
TELL_S = 1.5 * CLOCK_S  # so that followers are told the time at every other look
STRAIN_S = 0.4
SMALL_SEATS = 20_000  # in open rounds. With more, batches are large already and stretching saves little.
TOLD_DELETIONS = 32  # in one status

log = logging.getLogger(__name__)


class ShardApp(App):
    service: StoredShard
    calls = ShardCall | HistoryCall | FindStrays | Reinstate | ReadLineage | BackupCall | PinCall
    notices = Routes.notices | Clock | ClockEstimate | DiskRoom | MemoryRoom

    def __init__(self, replica: Replica) -> None:
        super().__init__(replica)
        config, peers = replica.config, Peers(replica)
        owner = owner_of(config.cluster, replica.group)
        self._anchor = Anchor(config.anchor(replica.group), owner, lambda: self.service.machine.stood_still)
        self._surroundings = Surroundings(
            lambda name: self._routes.is_gone(name),
            thread_time,
            config.name,
            peers.silent_s,
            is_starved=lambda: replica.host.stalls.is_starved,
            hardware_s=lambda: self.service.hardware_s(replica.host.latency),
            wall_time=time.time,
            on_error=RoundErrors().note,
            age_s=lambda clock: self.service.clock.read(monotonic()) - clock,
        )
        self.service = shard = StoredShard(
            config.cluster, self._anchor.clock, self._surroundings, random.Random()
        )
        shard.stalls.last_ran = self._anchor.last_ran
        shard.wanted_format = lambda: replica.mesh.view.formats.shard or shard.machine.format
        self.archive = shard.archive = Archive(
            config.data / "history",
            config.cluster,
            replica.group,
            peers,
            lambda: shard.clock.trusted(shard.machine.clock, monotonic()),
        )
        self.archive.sweep_clock, self._current_at = self._sweep_clock, 0.0
        self.archive.is_orphan = lambda record: shard.machine.is_orphan(record) and not shard.is_corrupt
        self.archive.stray_keys.is_state_in_doubt = lambda: shard.is_corrupt or upgrading.may_differ(shard)
        shard.anchor, shard.recent, self.archive.keeping = self._anchor, RecentSeals(), shard.keeping
        self._confirmer = Confirmer(replica, shard, peers)
        self._reads = Reads(shard, self.archive, shard.recent, self._confirmer)
        self._leader_probe = LeaderProbe(replica)
        self._turns, self._unshelver = Turns(), Unshelver(shard, self.archive)
        self._unspooler = Unspooler(shard, self.archive, self._commit)
        self._served = ServedLog(shard, self._commit)
        self._surroundings.on_supply = self._served.wake
        self._objects = Objects(shard, self.archive, self._commit)
        self._feeder = Feeder(
            shard, self.archive, Sources(self.archive, shard.recent), self._objects, self._commit
        )
        self._reinstater = Reinstater(shard, self.archive, peers, self._barrier)
        self._disks, self._budgets = Disks(config.name, self.archive), MemoryBudgets(config)
        self._surroundings.disk_refusal = lambda job: self._disks.share_refusal(job, replica.mesh.view)
        self._intake = Intake(
            shard, self.archive, self._leader, self._commit, self._turns, self._disks, self._objects
        )
        self._exports = Exports(
            shard, self.archive, lambda: replica.host.status().applied, replica.config.name
        )
        self._routes: Routes = Routes(replica, shard)
        self.leeway_s, self.idle_nodes = self._routes.leeway_s, self._routes.idle_nodes
        self._demand: Demand | None = None
        self._crowding = Crowding()
        self._starvation, self._strain = Starvation(), Strain()
        self._logged_alarm = ""
        self._doubts_clock = asyncio.Event()
        self._check_clock = partial(check_clock, replica, shard.clock, self._doubts_clock)

    @property
    def leading(self) -> int | None:
        return self.service.leader.term if self.service.leader else None

    @property
    def is_calm(self) -> bool:
        return not self._routes.is_probing

    async def run(self) -> None:
        host, peers = self.replica.host, Peers(self.replica)
        self.archive.heed(host.term)
        async with asyncio.TaskGroup() as tasks:
            if upgrading.is_due(self.service):
                host.hold_back(True)
                tasks.create_task(upgrading.release_once_chosen(host, self.service, peers))
            tasks.create_task(self.archive.run())
            tasks.create_task(self._mind_strain())
            tasks.create_task(self._anchor.run())
            tasks.create_task(withdrawn.stop_at_timeouts(self.service, self._clock, self._change_fully))
            tasks.create_task(self._served.run())
            tasks.create_task(self._unshelver.run())
            tasks.create_task(self._unspooler.run())
            tasks.create_task(self._objects.run())
            tasks.create_task(self._feeder.run())
            tasks.create_task(self._check_clock())
            tasks.create_task(self._reinstater.run())
            while True:
                await next_beat(IDLE_BEAT_S if self.replica.host.slack_s else CLOCK_S)
                self._survey()
                self._log_alarm()
                if (leader := self.service.leader) and monotonic() - self.service.clock.heard_at > TELL_S:
                    self._send_clock(leader)

    def opened(self, link: Link) -> None:
        self._routes.opened(link)

    def closed(self, link: Link) -> None:
        self._routes.closed(link)

    def notice(self, link: Link, message: Any) -> None:
        if isinstance(message, ClockEstimate):
            if not self.service.leader:
                self._anchor.hear(message, monotonic())
        elif isinstance(message, DiskRoom):
            self._disks.hear(link, message)
        elif isinstance(message, MemoryRoom):
            self._budgets.hear(link, message)
        elif not isinstance(message, Clock):
            self._routes.notice(link, message)
        elif not self.service.leader and self.replica.host.status().leader == link.greeting.node:
            self._anchor.hear_leader(message.term, message.now, message.stood_still, monotonic())
            self.service.stalls.sign(message.now + message.stood_still, is_own=False)
            if self.service.clock.may_be_ahead:
                self._doubts_clock.set()
            self._surroundings.start_rate, self._surroundings.pressure = message.start_rate, message.pressure

    def beat(self) -> None:
        self._routes.tend(self._leader())

    def flush(self) -> None:
        shard = self.service
        self._follow_term()
        has_woken = self._reads.sealed(shard.seals) | self._reads.ahead.follow(self.replica.host.unapplied)
        if has_woken and shard.leader:
            asyncio.get_running_loop().call_soon(self._routes.follow_readers)
        elif shard.leader:
            self._routes.send_updates()
        elif monotonic() - shard.clock.heard_at > 3 * CLOCK_S:
            for link in self._peers():  # after each step, so that it arrives between a pre-vote and a vote
                link.send(self._anchor.estimate(monotonic()))
        shard.store()
        shard.seals = []
        self._confirmer.flush()
        self._leader_probe.look(monotonic())
        self._unshelver.flush()
        self._unspooler.flush()
        self._objects.flush()
        self._feeder.flush()
        self._reinstater.flush()

    def go_on_without(self, gone: list[str]) -> None:
        self.archive.healer.go_on_without(gone)

    async def caught_up(self) -> None:
        await self._reads.ahead.caught_up()

    async def answer_for(self, team: str, link: Link, call: JobCall) -> Any:
        if not isinstance(call, CreateJob):  # which only a front makes
            job = self.service.machine.jobs.get(call.job) or await self._reads.job(call.job)
            if job.spec.team != team:
                raise NotFound(NO_SUCH_JOB)
        return await self.answer(link, call)

    async def answer(self, link: Link, call: Any) -> Any:
        if isinstance(call, FindStrays):
            return await self.archive.stray_keys.answer(call)
        with self.service.while_sound():
            if isinstance(call, HistoryCall | ExportHistory | ReadLineage | AbandonGaps):  # need no leader
                return await self._answer(call)
            await self._reads.ahead.caught_up()
            return await self._confirmer.once_compared(self._objects.around(call, self._answer))

    async def _answer(self, call: Any) -> Any:
        if self._demand and isinstance(call, Submit | SubmitMany | ChooseVersion):
            self._demand.note_call(call.job, self._clock(), call.version)
        if isinstance(call, RoundRead) and call.witness:
            await self._reads.check(call.job, call.witness)
        match call:
            case ReadSeals():
                return await self._reads.seals(call)
            case Submit():
                return await self._intake.submit(call)
            case SubmitMany():
                return await self._intake.submit_many(call)
            case FindKey():
                return await self._intake.find(call)
            case ChooseVersion():
                await self._confirmer.leads(monotonic())
                return await self._intake.choose_version(call)
            case ReadDetail():
                return await self._reads.detail(call)
            case ReadDetails():
                return await self._reads.details(call)
            case ReadInputs():
                return await self._reads.inputs(call)
            case ReadTable():
                return await Tables(self.archive, self._reads, lambda: self.service.leader).page(call)
            case ReadTimes():
                return await self._times(call)
            case ReadPage():
                return await self._reads.page(call)
            case Recall():
                return await self._reads.recall(call)
            case ConfirmJob():
                await self._reads.job(call.job)
                return self.service.machine.epoch
            case CreateJob():
                return await self._create(call)
            case ChangeJob():
                return await self._change_fully(call)
            case PlanTrim():
                return await self._plan_trim(call)
            case TrimJob():
                return await self._log([call])
            case ReadSizes():
                return await self._sizes(call.viewer)
            case ConfirmUnlisted():
                await self._commit([call])
                return None
            case ReadCount():
                return await self._intake.count(call.job)
            case TakeTurn():
                await self._intake.job(call.job)
                await self._turns.take(call)
                if call.keys:
                    await self._intake.drain(call.job)
                return await self._intake.count(call.job)
            case DescribeJob():
                await self._barrier()
                return self._info(self.service.machine.jobs.find(call.job))
            case DescribeRound():
                await self._barrier()
                job = self.service.machine.jobs.find(call.job)
                progress = self._leaders_demand().progress(job, call.round, self._clock())
                return await self._unspooler.with_key(job, progress)
            case FindShort():
                return await self._reads.latest_short(call.job)
            case ReadWaiting():
                return self._leaders_demand().waiting(self._clock())
            case ReadClock():
                return self._clock()
            case ListJobs():
                await self._barrier()
                jobs = (
                    job for job in self.service.machine.jobs.values() if sees_job(call.viewer, job.spec.team)
                )
                return page_of(jobs, call.after, self._info)
            case ReadEvents():
                await self._barrier()
                return self.service.machine.jobs.audit.events
            case ListNames():
                await self._barrier()
                jobs = (
                    job
                    for job in self.service.machine.jobs.values()
                    if call.name in (None, listed_name(job.spec.team, job.name))
                )
                return page_of(jobs, call.after, lambda job: NamedJob(self._info(job), job.first_spec))
            case ReadIndex():
                await self._barrier()
                return Place(self.service.machine.epoch, self.replica.host.status().applied)
            case _ if isinstance(call, Export):
                return await self._exports.answer(call)
            case _ if isinstance(call, PinCall):
                return await self._objects.answer(call)
            case Reinstate():
                return await self._reinstater.take(call)
            case ReadLineage():
                return upgrading.lineage_of(self.service)
            case AbandonGaps():
                is_late = self.replica.host.status().term > call.term
                return not is_late and self.archive.healer.abandon_gaps(call.gone)
        return await self.archive.answer(call)

    def describe(self, status: ReplicaStatus, viewer: Viewer) -> None:
        machine = self.service.machine
        status.whole = self.archive.whole and not (self.archive.has_strays or self.service.is_corrupt)
        status.alarm = status.alarm or self.archive.alarm or self._disks.own_refusal
        status.led_badly = self._starvation.led_badly(monotonic())
        seen = [job for job in machine.jobs.values() if sees_job(viewer, job.spec.team)]
        status.jobs, status.load = sum(not job.ended for job in seen), sum(job.load for job in seen)
        status.still_listed = dict(itertools.islice(machine.jobs.still_listed.items(), TOLD_DELETIONS))
        gauges: dict[str, float] = {"open_rounds": sum(job.open_count for job in seen)}
        gauges["seats_held"] = machine.seats_held if viewer is None else machine.jobs.team_seats[viewer]
        if leader := self.service.leader:
            gauges |= {"lag_seconds": leader.overload.lag_s, "overloaded": int(leader.overload.is_on)}
            gauges["slowed_jobs"] = leader.fleet.throttles.slowed_jobs(viewer)
            if self.replica.mesh.view.team_max_bytes and self.archive.has_all_sizes:
                status.team_bytes = teams = Counter[str]()
                for job in seen:
                    teams[job.spec.team] += self._disks.sealed_bytes(job) * (job.state != "deleted")
        status.counters = {**self.service.counters, **gauges, "disk_free_bytes": self.archive.free_bytes}
        status.commits = self.service.commits
        status.seals, status.formats = self.service.seal_totals, Formats(shard=machine.migrated_to)

    async def _times(self, call: ReadTimes) -> Times:
        """Only the leader knows of the latest stalls."""
        await self._confirmer.leads(monotonic())
        job, seal = await self._reads.seal(call.job, call.round)
        unlogged = self.service.stalls.known(self.service.calendar(monotonic()))
        return await read_times(self.archive, job, seal, unlogged)

    async def _sizes(self, viewer: Viewer) -> ShardSizes:
        await self._confirmer.leads(monotonic())
        await self.archive.measure()
        sizes, growth = self.archive.sizes, self.archive.growth
        jobs = [
            JobSize(job.name, job.spec.team, sizes.get(job.id, 0), growth.per_day(job.id))
            for job in self.service.machine.jobs.values()
            if job.state != "deleted" and sees_job(viewer, job.spec.team)
        ]
        return ShardSizes(jobs, not self.archive.has_all_sizes)

    async def _plan_trim(self, call: PlanTrim) -> int:
        job = await self._reads.job(call.job)
        last = min(job.sealed, call.before_round - 1)
        if call.before_s is not None:
            since = self._clock() + self.service.machine.stood_still - call.before_s
            last = min(last, await ages.last_started_before(self.archive, job, since))
        trims.check(job, last)
        return max(last, job.trimmed)

    async def _create(self, call: CreateJob) -> JobInfo:
        if call.job not in self.service.machine.jobs:
            self._leader().check_room(call.job, call.spec)
        return await self._log([call])

    async def _change_fully(self, call: ChangeJob) -> JobInfo:
        """Stopping rounds can take further entries."""
        async with self._turns.changing(call):
            info = await self._change(call)
        jobs, cluster = self.service.machine.jobs, self.replica.config.cluster
        while any(stop.job == call.job for stop in jobs.stops):
            await self._barrier()
        if call.cancel and call.running and call.owner:
            await withdrawn.seal_early(cluster, self.service, self.archive, self._commit, jobs.find(call.job))
            self._reads.wake(call.job)
            if jobs.find(call.job).open_count:  # the next entry seals those that have just opened
                await self._barrier()
        return info

    async def _change(self, call: ChangeJob) -> JobInfo:
        """`call.spec` may hold anything, so it is logged only as valid settings of a job that exists."""
        job, labels = await self._intake.job(call.job), labels_of(call)
        if is_repeat(job, call):
            await self._barrier()
            return self._info(job)
        check_change(job, call)
        stamping: list[Command | None] = []
        if call.resent and call.seen is not None:
            stamping.append(Answered(job.id, [(label, b"", call.seen) for label in labels]))
        spec = changed_spec(job.spec, call)
        try:
            if call.spec and not job.ended:
                (leader := self._leader()).check_room(job.id, spec)
                await repeats.check_update(self.service.machine, self.archive, job, spec)
                self._intake.check_led_by(leader)
        except (Overloaded, Conflict):
            if stamping:
                await self._commit([*stamping, None])
            raise
        return await self._log([await sparing_others(self.archive, job, call), *stamping])

    async def _log(self, commands: list[Command | None]) -> JobInfo:
        """The job as the first leaves it."""
        answer, *_ = await self._commit(commands)
        if isinstance(answer, TallyhouseError):
            raise answer
        assert isinstance(answer, Job)
        return self._info(answer)

    async def _barrier(self) -> None:
        await self._commit([None])

    async def _commit(self, commands: list[Command | None]) -> list[Answer | None]:
        """Each command's answer, in order. None only proves that this replica leads, or raises."""
        as_of(commands, self.service.next_format)  # which refuses what no entry could hold yet
        answers: list[Answer | None] = [None] * len(commands)
        unanswered = set(range(len(commands)))

        def start(done: Callable[[None], None]) -> None:
            def reply(index: int, answer: Answer | None) -> None:
                if isinstance(answer, Job) and answer.ended:  # even if the caller has given up
                    self._reads.wake(answer.id)
                answers[index] = answer
                unanswered.discard(index)
                if not unanswered:
                    done(None)

            leader = self._leader()
            for index, command in enumerate(commands):
                leader.command(command, partial(reply, index))

        await self.through_log(start)
        for command, answer in zip(commands, answers, strict=True):
            if isinstance(answer, NotLeader):
                raise answer
            if command is None and isinstance(answer, TallyhouseError):
                raise Unavailable(*answer.args)
        return answers

    def _leader(self) -> Leader:
        if self.service.leader is None:
            raise NotLeader(f"node {self.replica.config.name} does not lead shard {self.replica.group}")
        return self.service.leader

    def _clock(self) -> float:
        return self.service.clock.read(monotonic())

    def _follow_term(self) -> None:
        leader = self.service.leader
        if leader is None:
            self._demand = None
        elif self._demand is None or self._demand.leader is not leader:
            self._demand = Demand(leader, self.service.machine, self._surroundings, self._clock())

    def _leaders_demand(self) -> Demand:
        self._leader()
        self._follow_term()
        assert self._demand
        return self._demand

    def _info(self, job: Job) -> JobInfo:
        leader, jobs = self.service.leader, self.service.machine.jobs
        blocked = (leader.why_blocked(job) if leader else "") or jobs.standing_refusal(job)
        if not blocked and leader and job.state == "running":
            blocked = leader.fleet.throttles.explain(job) or self._leaders_demand().explain(
                job, self._clock()
            )
        return described(jobs, job, job.info(self.replica.group, job.restored_wait or blocked))

    def _log_alarm(self) -> None:
        if (alarm := self.archive.alarm) != self._logged_alarm:
            self._logged_alarm = alarm
            if alarm:
                log.error("shard %d: %s", self.replica.group, alarm)

    def _survey(self) -> None:
        group, blocked = self.replica.group, self._disks.own_refusal
        extra_s = self.replica.mesh.stalls.extra_s - 2 * self.service.burden_s()
        self._starvation.measure(thread_time(), monotonic())
        is_starved = self._starvation.is_unfit(extra_s, self.leading is not None, monotonic())
        is_starved |= self._follows_a_pressed_leader and self._strain.is_saturated
        links = self.replica.mesh.links.items()
        trips = {node: took_s for (of, node), link in links if of == group and (took_s := link.round_trip_s)}
        self._surroundings.network_lag_s = self._crowding.lag_s(trips, monotonic())
        is_starved |= self._crowding.is_unfit(self._surroundings.network_lag_s, monotonic())
        self.replica.host.set_shortage(SHORT_OF_DISK if blocked else SHORT_OF_CPU if is_starved else 0)
        self._disks.tell(self._peers())
        members = self.replica.host.status().members
        self._surroundings.blocked = self._disks.refusal(members)
        self._surroundings.memory_bytes = self._budgets.exchange(
            self._peers(), self.replica.mesh.view, members
        )
        self._surroundings.is_disk_behind = self.archive.is_behind
        self._surroundings.phase = self.service.clock.read(monotonic()) - time.time()
        view = self.replica.mesh.view
        self._surroundings.store_alarm = self.replica.config.read_store_alarm() if view.store else ""
        self._surroundings.nodes = sum(not node.leaving for node in view.nodes.values())
        self._surroundings.members, self._surroundings.groups = view.nodes, view.groups
        self._surroundings.place = group - 1, max(group, len(self.replica.mesh.view.groups) - 1)

    def _sweep_clock(self) -> float:
        """The last time at which it had the whole log, since an entry that it lacks may raise a `keep`."""
        status, clock = self.replica.host.status(), self.archive.clock()
        if not status.waiting:
            self._current_at = max(self._current_at, clock - status.contact_age)
        return min(clock, max(self._current_at, self.service.machine.clock))

    def _send_clock(self, leader: Leader) -> None:
        now, surroundings = self.service.clock.read(monotonic()), self._surroundings
        stood_still = self.service.machine.stood_still
        self._anchor.hear_leader(leader.term, now, stood_still, monotonic())
        self.service.stalls.sign(now + stood_still, is_own=True)
        for link in self._peers():
            link.send(Clock(leader.term, now, surroundings.start_rate, surroundings.pressure, stood_still))

    @property
    def _follows_a_pressed_leader(self) -> bool:
        """That one may look for an heir. One with no CPU to spare would do no better."""
        return self.leading is None and (self._surroundings.is_overloaded or self._surroundings.pressure > 0)

    async def _mind_strain(self) -> None:
        while True:
            await next_beat(STRAIN_S)
            is_small = self.service.machine.open_specs.seats < SMALL_SEATS
            may_stretch = is_small and self.service.leader and not self.replica.host.slack_s
            if may_stretch or self._follows_a_pressed_leader or not (is_small or self.service.leader):
                self._strain.measure()
            self._surroundings.stretch = self._strain.stretch if is_small else 1.0

    def _peers(self) -> list[Link]:
        return [link for (group, _), link in self.replica.mesh.links.items() if group == self.replica.group]
