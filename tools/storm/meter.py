"""Records what a cluster's processes spend their time on, for `accounts.py` to read.

Each wrapped function is charged its own thread time, less that of the wrapped functions under it.
A process writes one JSON list a line: the kind of event, the Unix time, and then the event's fields.

    spent   every half second: nanoseconds and calls so far, by function
    stall   a call that held up the loop: its seconds, its CPU seconds, and the costliest functions in it
    lines   with METER_LINES=1: nanoseconds since the last, by the line that a sample found running
    disk    a write of the log or a snapshot that took as long: its seconds, and its kind
    fleet   on a gateway, at each census: what `_describe_fleet` returns
    entry   on a leader: seconds to commit, and by how much its horizon and its greeted time were behind
    offer   on a gateway, for tasks sent after their start: the shard, the key, seconds late, and how many
    quorum  on a leader: a round's key, and the seconds until it had its final quorum, and until no doubt
    answer  on a reader: seconds from the round's start, when it was sealed, its shard, key and `elapsed`
"""

import asyncio
import contextlib
import functools
import importlib
import json
import os
import resource
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path
from time import monotonic, thread_time_ns

FOLDER, NO_BALANCING, SAMPLING = "METER_FOLDER", "METER_NO_BALANCING", "METER_LINES"  # environment variables
LIGHT = "METER_LIGHT"  # with which no function is charged, so that rounds take their usual times
PHASES = "METER_PHASES"  # for marks.py: "only" in place of this meter, or "too"
STALL_S = 0.03
DUMP_S = 0.5
SAMPLE_S = 0.004  # of CPU

# By unit of work, then by module. A name that the source no longer has is passed over.
WRAPPED = {
    "result": {
        "gateway.presence._relays": "parse offer flush",
        "gateway._intake": "parse route",
        "gateway._mail": "post tasks collect",
        "gateway.results": "ResultQueue.pass_tick ResultQueue.settle ResultQueue.take_batch "
        "ResultQueue.introduce ResultQueue.upkeep",
        "rounds.leading.closing._verdicts": "decide",
        "rounds.replicated._sheet": "record seats_by_outcome",
    },
    "sockets": {"wire.transport.sockets": "Sockets.read Sockets.shake_hands Sockets.write"},
    "step": {
        "gateway.server": "Server._step",
        "gateway.core": "Gateway.receive Gateway.send Gateway._upkeep",
        "replica.host": "Host._step Host._finish Host.receive",
        "replica.shard": "ShardApp.flush",
    },
    "scan": {"gateway.core": "Gateway._judge", "gateway.seating.recounts": "SupplyCounter.count"},
    "worker": {
        "gateway.server": "Server._send_census",
        "gateway.core": "Gateway._greet",
        "gateway.presence.joins": "Joins.read Joins.take",
        "gateway.presence.connections": "Connections.close_all",
        "gateway.seating.assignments": "SeatAssignments._adopt_gathered",
    },
    "report": {
        "gateway.session": "ShardSession.report ShardSession.update",
        "rounds.leading.leader": "Leader.report Leader.updates",
        "rounds.leading.presence.sessions": "Sessions.judge",
    },
    "evidence": {
        "gateway.seating.assignment": "Assignment.describe",
        "gateway.seating.assignments": "SeatAssignments.take_changes SeatAssignments.refuse",
        "gateway.core": "Gateway._note_changes",
        "rounds.leading.open_rounds": "OpenRounds.hear OpenRounds.take_logs",
    },
    "dealing": {
        "gateway.seating.dispatch": "Dispatch._serve_arrivals Dispatch._serve_queue",
        "gateway.seating.assignments": "SeatAssignments.fill",
        "gateway.session": "ShardSession._follow_seal",
        "gateway.outbox": "Outbox.hurry",
        "rounds.leading.tending": "Tending.start",
    },
    "look": {
        "rounds.leading.open_rounds": "OpenRounds.settle",
        "rounds.leading.tending": "Tending.tend Tending._look",
    },
    "round": {
        "rounds.leading.tending": "Tending._draft Tending._go_on_sealing",
        "rounds.leading.leader": "Leader.__init__ Leader._start_rounds Leader._follow_openings",
        "rounds.replicated.machine": "Machine.apply",
    },
    "entry": {"rounds.shard": "Shard.propose Shard.apply Shard.snapshot Shard.restore"},
    "link": {"wire.transport.link": "Link._write Link.flush Link.data_received"},
    "memory": {"node.garbage": "collect_steadily trim_steadily"},
}

_spent = {}  # by "unit function": nanoseconds, and calls
_inner = [0]  # the nanoseconds of the wrapped calls under the one that is running
_costly = Counter()  # nanoseconds by function, within the outermost call
_depth = [0]
_faults = [0]  # of pages, by the last census
_lines, _sampled = Counter(), [0]  # and the thread's time at the last sample


@contextlib.contextmanager
def measuring(folder, balancing=True):
    """Processes that start within this block write to the folder, or with None to nowhere."""
    before = os.environ.copy()
    os.environ["PYTHONPATH"] = str(Path(__file__).parent)
    os.environ[FOLDER], os.environ[NO_BALANCING] = str(folder or ""), "" if balancing else "1"
    try:
        yield
    finally:
        os.environ.clear()
        os.environ.update(before)


def note(kind, *fields):
    if folder := os.environ.get(FOLDER):
        _file(folder, os.getpid()).write(json.dumps([kind, time.time(), *fields]) + "\n")


@functools.cache
def _file(folder, pid):
    return Path(folder, f"{pid}.jsonl").open("a", buffering=1)


def name_process(config):
    from tallyhouse.node.process import TITLE

    note("process", config.name, Path("/proc/self/comm").read_text().strip().removeprefix(TITLE))


def install_in_node():
    from tallyhouse.gateway.core import Gateway
    from tallyhouse.node import process
    from tallyhouse.replica.host import Host
    from tallyhouse.rounds.leading.leader import Leader

    for unit, modules in ({} if os.environ.get(LIGHT) else WRAPPED).items():
        for module, names in modules.items():
            for name in names.split():
                with contextlib.suppress(ImportError, AttributeError):
                    _wrap(unit, importlib.import_module(f"tallyhouse.{module}"), name)
    run, applied, perform = process._run, Leader.applied, Host._perform
    census = Gateway.census

    async def run_metered(config, main):
        name_process(config)
        if os.environ.get(SAMPLING):
            signal.signal(signal.SIGPROF, _sample)
            signal.siginterrupt(signal.SIGPROF, False)
            signal.setitimer(signal.ITIMER_PROF, SAMPLE_S, SAMPLE_S)
        _keep_dumping()
        await run(config, main)

    def note_entry(self, entry, answers, clock):
        outlook = self.sessions.outlook
        behind = (min(9.0, entry.clock - each) for each in (outlook.horizon, outlook.greeted))
        note("entry", clock - entry.clock, *behind)
        applied(self, entry, answers, clock)

    def perform_timed(self, job):
        began, result = monotonic(), perform(self, job)
        if monotonic() - began > STALL_S:
            note("disk", monotonic() - began, type(job).__name__)
        return result

    def note_fleet(self, now):
        note("fleet", _describe_fleet(self, now))
        return census(self, now)

    process._run, Leader.applied, Host._perform = run_metered, note_entry, perform_timed
    Gateway.census = note_fleet
    _follow_rounds()


def _follow_rounds():
    from tallyhouse.gateway.seating.dispatch import Dispatch
    from tallyhouse.rounds.leading.open_rounds import OpenRounds
    from tallyhouse.rounds.leading.relooks import Relooks
    from tallyhouse.rounds.leading.tending import Tending

    give, settle, follow, draft = Dispatch._note_offer, OpenRounds._settle, Relooks.follow, Tending._draft
    counts, doubted_at = defaultdict(list), {}

    def note_offer(self, round_, workers, now):
        if (late := now - round_.zero - round_.terms.start) > 0:
            note("offer", round_.shard, round_.key, late, workers)
        return give(self, round_, workers, now)

    def count_fresh(self, open_round, *rest):
        settle(self, open_round, *rest)
        counts[open_round.round.key].append((open_round.seats.fresh.bit_count(), monotonic()))

    def note_doubt(self, open_round, labels, *rest):
        if 100 * labels.unknown.bit_count() > open_round.round.spec.fanout:
            doubted_at[open_round.round.key] = monotonic()
        follow(self, open_round, labels, *rest)

    def note_quorum(self, open_round, labels, entry, *rest):
        round_, now = open_round.round, monotonic()
        quorum = round_.spec.quorum_count((labels.fresh | labels.owed).bit_count())
        reached = next((at for fresh, at in counts.pop(round_.key, ()) if fresh >= quorum), now)
        started = now - (entry.clock - round_.started)
        note("quorum", round_.key, reached - started, doubted_at.pop(round_.key, started) - started)
        draft(self, open_round, labels, entry, *rest)

    Dispatch._note_offer, OpenRounds._settle = note_offer, count_fresh
    Relooks.follow, Tending._draft = note_doubt, note_quorum


def _describe_fleet(gateway, now):
    """Some counts, and the milliseconds for which each cause has held the greeted time back."""
    connections, relayed = gateway.connections, int(gateway.relays.is_relayed.sum())
    causes = {
        "inventory": connections.inventories.oldest,
        "stranger": connections._stranger_since(now - 2),
        "handshake": gateway.queued_since,
        "turn": gateway._intake.put_off_since,
        "adoption": min((each.assignments.joining_since for each in gateway.sessions.values()), default=now),
        "congestion": gateway.relays.congestion.since,
    }
    counts = {"relayed": relayed, "direct": len(gateway.roster.hellos) - relayed}
    counts["faults"] = resource.getrusage(resource.RUSAGE_SELF).ru_minflt - _faults[0]
    _faults[0] += counts["faults"]
    counts |= {"unsure": int(gateway.roster.unsure.sum())}
    counts["transit"] = round(
        1000 * gateway.relays.carriers(gateway.roster.live)["transit"].clip(0, 1).max(initial=0)
    )
    return counts | {cause: round(max(0, now - since) * 1000) for cause, since in causes.items()}


def install_in_driver():
    from tallyhouse.drill.jobs import JobRun

    hold, skipped = JobRun._hold, Counter()

    def hold_noted(self, reader, seal, now):
        if not reader and self._kind.every_s:
            skipped[self] += seal.record.skipped
            started = self._start_of(seal.round + skipped[self])
            note_answer(now - started, seal.record, self.history.shard)
        hold(self, reader, seal, now)

    JobRun._hold = hold_noted


def note_answer(took, record, shard):
    note("answer", took, record.sealed_at, shard, record.job_id << 32 | record.round, record.elapsed)


def _wrap(unit, owner, name):
    *classes, attribute = name.split(".")
    owner = functools.reduce(getattr, classes, owner)
    function, row = getattr(owner, attribute), _spent.setdefault(f"{unit} {name}", [0, 0])

    def metered(*args, **kwargs):
        outer, _inner[0], began, entered = _inner[0], 0, thread_time_ns(), monotonic()
        _depth[0] += 1
        try:
            return function(*args, **kwargs)
        finally:
            took = thread_time_ns() - began
            row[0] += took - _inner[0]
            row[1] += 1
            _costly[attribute] += took - _inner[0]
            _inner[0] = outer + took
            _depth[0] -= 1
            if not _depth[0]:
                if monotonic() - entered > STALL_S:
                    note("stall", monotonic() - entered, took / 1e9, _costly.most_common(3))
                _costly.clear()

    setattr(owner, attribute, metered)


def _sample(number, frame):
    before, _sampled[0], places = _sampled[0], thread_time_ns(), []
    while frame and len(places) < 2:
        if "/tallyhouse/" in (path := frame.f_code.co_filename):
            places.append(f"{path.rpartition('/')[2][:-3]}.{frame.f_code.co_name}:{frame.f_lineno}")
        frame = frame.f_back
    _lines[" < ".join(places)] += _sampled[0] - before


def _keep_dumping():
    note("lines", _lines.copy())
    _lines.clear()
    own, whole = thread_time_ns(), time.process_time_ns()
    rest = {"loop rest": [own - sum(row[0] for row in _spent.values()), 0], "threads rest": [whole - own, 0]}
    note("spent", {name: row for name, row in _spent.items() if row[1]} | rest)
    asyncio.get_running_loop().call_later(DUMP_S - time.time() % DUMP_S + 0.002, _keep_dumping)
