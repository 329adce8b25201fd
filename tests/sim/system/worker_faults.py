"""What is done to workers. These are part of `Faults`."""

import math

from tests.sim.system.network import RESEND_S
from tests.sim.system.seen import Span

# Each is over within most rounds' patience, or must cost a seat no attempt.
PASSING = "worker_stalls", "worker_cut", "zone_cut", "holders_drain"
KINDS = (
    *PASSING, "worker_deaths", "workers_leave", "hand_back", "worker_pauses", "worker_moves", "lost_receipts",
    "holders_die",
)  # fmt: skip
AWAY_S = 1.2, 2.0, 2.6, 6.0  # long enough to leave the live count


class WorkerFaults:
    def fault_worker_deaths(self, _):
        self._replace_workers(self._some(self.world.workers), self._kill_worker)

    def _kill_worker(self, worker):
        worker.die(resets=self.random.random() < 0.5)

    def fault_workers_leave(self, _):
        self._replace_workers(self._some(self.world.workers), lambda worker: worker.leave())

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

    def _end_holders(self, end, times, seat=None):
        """Each worker that gets one seat is preempted soon after, and another starts in its place."""
        workers = {worker.name: worker for worker in self.world.workers}
        running = [
            task.work
            for tasks in self.seen.assignments.values()
            for task in tasks
            if task.started
            and min(task.finished_at, task.dropped_at) == math.inf
            and task.work.worker in workers
            and seat in (None, task.work[:3])
        ]
        if running and times and not self.world.closing:
            work = self.random.choice(running)
            self.world.note(f"    {work}")
            self._replace_workers([workers[work.worker]], end, 0.1)
            self.clock.after(self.random.uniform(0.9, 1.3), self._end_holders, end, times - 1, work[:3])

    def fault_worker_pauses(self, _):
        self._pause_workers(self._some(self.world.workers), self._duration())

    def fault_worker_stalls(self, _):
        """As when a handler holds the GIL: a few send no heartbeat, and then go on."""
        self._pause_workers(self._a_few(self.world.workers), self.random.choice(AWAY_S))

    def _pause_workers(self, workers, seconds):
        self.world.note(f"    {[worker.name for worker in workers]} for {seconds:.3f}")
        for worker in workers:
            worker.process.pause(seconds)
            self.seen.absences[worker.name].append(Span(self.clock.now, self.clock.now + seconds))

    def fault_worker_moves(self, _):
        for worker in self._some(self.world.workers):
            if worker.end and not worker.end.local:
                worker.end.reset() if self.random.random() < 0.5 else worker.end.break_off()

    def fault_lost_receipts(self, node):
        """Workers are heard by a node, or hear it, but not both."""
        way, seconds = self.random.choice([1, 1, -1]), self._duration()
        self._cut_workers(self._some(self.world.workers), [node], [way], seconds)

    def fault_worker_cut(self, _):
        """A few lose their network, or only what they send is held."""
        ways, seconds = self.random.choice([[1, -1], [-1]]), self.random.choice(AWAY_S)
        self._cut_workers(self._a_few(self.world.workers), self.world.nodes, ways, seconds)

    def fault_zone_cut(self, node):
        """The workers of one zone lose one node."""
        zone = self.seen.workers[self.random.choice(self.world.workers).name].zone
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

    def _a_few(self, workers):
        return self.random.sample(workers, self.random.randint(1, math.ceil(len(workers) / 3)))
