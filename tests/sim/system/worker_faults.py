"""What is done to workers. These are part of `Faults`."""

import math

from tests.sim.system.network import RESEND_S, SYN_RETRY_S
from tests.sim.system.seen import Span

# Each is over within most rounds' patience, or must cost a seat no attempt.
PASSING = "worker_stalls", "worker_cut", "zone_cut", "holders_drain"
KINDS = (
    *PASSING, "worker_deaths", "workers_leave", "hand_back", "worker_pauses", "worker_moves", "lost_receipts",
    "holders_die", "machines_die", "stand_in_dies",
)  # fmt: skip
AWAY_S = 1.2, 2.0, 2.6, 6.0  # long enough to leave the live count


class WorkerFaults:
    def fault_worker_deaths(self, _):
        self._replace_workers(self._victims(self._some), self._kill_worker)

    def _kill_worker(self, worker):
        worker.die(resets=self.random.random() < 0.5)

    def fault_machines_die(self, _):
        """A death wave: a few relays lose power with their workers, as do a few workers without one."""
        relays = [relay for relay in self.world.relays if relay.server]
        direct = [worker for worker in self.world.workers if not (worker.end and worker.end.local)]
        doomed = self._a_few(direct)
        for relay in self._a_few(relays):
            doomed += relay.workers
            relay.kill(resets=False)
            self._upset(relay, "loss", self._duration(), relay.start, RESEND_S + SYN_RETRY_S)
        self._replace_workers(doomed, lambda worker: worker.die(resets=False))

    def fault_workers_leave(self, _):
        self._replace_workers(self._victims(self._some), lambda worker: worker.leave())

    def fault_roll_out(self, _):
        self._replace_workers(self._victims(self._a_few), lambda worker: worker.drain())

    def fault_rolling_drain(self, _):
        """The oldest worker drains, soon after one with the same tags has started."""
        worker = self.world.workers.pop(0)
        self.world.add_worker(self.seen.workers[worker.name].tags)
        self.clock.after(self.random.uniform(0.1, 1.0), worker.drain)

    def fault_hand_back(self, _):
        """A worker hands a seat back. The next worker to take it dies, and then the leader does."""
        worker = self.random.choice(self.world.workers)

        def declined(work):
            worker.on_decline = None
            if not self.world.closing:
                self.active += 1
                self.clock.after(self.random.uniform(0.1, 0.5), kill_holders, work)

        def kill_holders(work):
            tasks = self.seen.assignments[work.job, work.origin]
            names = {task.work.worker for task in tasks if task.started and task.work.seat == work.seat}
            self._replace_workers([one for one in self.world.workers if one.name in names], self._kill_worker)
            self.clock.after(self.random.uniform(0.3, 1.5), kill_leader)

        def kill_leader():
            self._finished()
            for node in [node for node in self.world.nodes if node.leads(1)]:
                self._crash(node)

        worker.on_decline = declined

    def _replace_workers(self, workers, end, after_s=None):
        for worker in workers:
            self.world.workers.remove(worker)
            end(worker)
            self.clock.after(after_s or self._duration(), self.world.add_worker)
        self.world.workers or self.world.add_worker()

    def fault_holders_drain(self, _):
        self._end_holders(lambda worker: worker.leave(), self.random.randint(1, 4))

    def fault_holders_die(self, _):
        self._end_holders(self._kill_worker, self.random.randint(1, 4))

    def fault_holders_hang_up(self, _):
        self._end_holders(lambda worker: worker.die(resets=True), 1)

    def _end_holders(self, end, times, seat=None):
        """Each worker that gets one seat is preempted soon after, and another starts in its place."""
        if times and not self.world.closing and (found := self._a_holder(seat)):
            self._replace_workers([found[0]], end, 0.1)
            self.clock.after(self.random.uniform(0.9, 1.3), self._end_holders, end, times - 1, found[1])

    def fault_stand_in_dies(self, _):
        """A worker stalls for long, and the next one that is offered its seat is killed."""

        def look(seat, tries):
            if not self.world.closing and (found := self._a_holder(seat)):
                self._replace_workers([found[0]], lambda worker: worker.die(resets=True), 0.1)
            elif tries:
                self.clock.after(0.25, look, seat, tries - 1)
                return
            self._finished()

        if not self.active and (found := self._a_holder(None)):
            self.active += 1
            self._pause_workers([found[0]], 8.0)
            look(found[1], 16)

    def _a_holder(self, seat):
        """A worker that is running this seat, or any, and which seat that is."""
        workers = {worker.name: worker for worker in self.world.workers if not worker.process.paused}
        running = [
            (workers[task.work.worker], task.work[:3])
            for tasks in self.seen.assignments.values()
            for task in tasks
            if task.started
            and min(task.finished_at, task.dropped_at) == math.inf
            and task.work.worker in workers
            and seat in (None, task.work[:3])
        ]
        return running and self.random.choice([found for found in running if found[0].is_slow] or running)

    def fault_worker_pauses(self, _):
        self._pause_workers(self._victims(self._some), self._duration())

    def fault_worker_stalls(self, _):
        """As when a handler holds the GIL: a few send no heartbeat, and then go on."""
        self._pause_workers(self._victims(self._a_few), self.random.choice(AWAY_S))

    def _pause_workers(self, workers, seconds):
        self.world.note(f"    {[worker.name for worker in workers]} for {seconds:.3f}")
        for worker in workers:
            worker.process.pause(seconds)
            self.seen.absences[worker.name].append(Span(self.clock.now, self.clock.now + seconds))

    def fault_worker_moves(self, _):
        for worker in self._victims(self._some):
            if worker.end and not worker.end.local:
                worker.end.reset() if self.random.random() < 0.5 else worker.end.break_off()
                worker.note_reset()

    def fault_lost_receipts(self, node):
        """Workers are heard by a node, or hear it, but not both."""
        way, seconds = self.random.choice([1, 1, -1]), self._duration()
        self._cut_workers(self._victims(self._some), [node], [way], seconds)

    def fault_worker_cut(self, _):
        """A few lose their network, or only what they send is held."""
        ways, seconds = self.random.choice([[1, -1], [-1]]), self.random.choice(AWAY_S)
        self._cut_workers(self._victims(self._a_few), self.world.nodes, ways, seconds)

    def fault_zone_cut(self, node):
        """The workers of one zone lose one node."""
        zone = self.seen.workers[self._victims(self._a_few)[0].name].zone
        workers = [worker for worker in self.world.workers if self.seen.workers[worker.name].zone == zone]
        self._cut_workers(workers, [node], [1, -1], self.random.choice(AWAY_S))

    def _cut_workers(self, workers, nodes, ways, seconds):
        self.world.note(f"    {[worker.name for worker in workers]} for {seconds:.3f}, ways {ways}")
        pairs = [(node.name, worker.name)[::way] for node in nodes for worker in workers for way in ways]
        self.network.block(pairs)
        self.clock.after(seconds, self.network.unblock, pairs)
        for worker in workers:
            cut = Span(self.clock.now, self.clock.now + seconds + RESEND_S, is_cut=True)
            self.seen.absences[worker.name].append(cut)

    def _victims(self, choose):
        """If faults are aimed, the target is the first, and often the only one."""
        workers, target = choose(self.world.workers), self.world.target
        if not target:
            return workers
        return [
            target,
            *(worker for worker in workers if worker is not target and self.random.random() < 0.2),
        ]

    def _a_few(self, things):
        return things and self.random.sample(things, self.random.randint(1, math.ceil(len(things) / 3)))
