"""The kinds of work that a seed may run: random jobs, and what a handler answers for each.

- `brisk`: Deadlines of 0.1 to 1 s, overlapping rounds, and mostly enough slots.
- `scarce`: Jobs compete for workers of 1 or 2 slots, and inputs come in bursts.
- `cancels`: Most inputs are cancelled as they run.
- `long`: Deadlines of 4 to 30 s, and many workers take seconds over every task.
- `unlike`, `queued`, `bulky`: As `long`, but beside a job with a short deadline, with one slot for each
  worker, or with large values.
- `aimed`: Every round needs every worker. One is slow, and faults strike it, its relay or its node.
- `backlogs`: Only on request: runs of inputs that must wait for their floor, as workers and versions leave.
- `crowd`: 24 to 64 workers, on up to 12 relays.
- `whole`: Only on request: no worker fails and none is spare, so every seal must have them all.
- `throng`, `full`, `overlapping`, `straggling`, `split`: Only on request: up to 250 workers, three kinds of
  round that need every busy or slow worker, and a split of five nodes.
- `rolling`: Only on request: panels whose rare tag only workers with two tags have, which drain in turn.
- `judges`: Only on request: votes with panels or waves and often a short patience, by workers that ask to
  retry, abstain and are rolled out, on gateways that gather their news as large ones do.
- `samples`: Only on request: few workers, of which most take several seats of a round. Votes have weights.
  One seed in eleven has both, whatever its own kind.
- `far`, `slow-disks`: Only on request: up to 80 ms of round trip between nodes, or syncs of up to 100 ms.

Each seed also draws its faults from one mix:

- `any`: A random subset of all.
- `outages`: Losses of the majority, and two ways to lose a node or workers.
- `gentle`: Lost leaders and workers, and gateways that move their workers, starve or stop in good order.
- `workers`: Mostly those of workers.
- `hearing`: Only on request: lost packets, and gateways that freeze, lag or hear no worker.
- `roll-outs`: Only on request: workers that drain and finish their tasks, or pause, and lost nodes.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse.aggregates import Collect, Stats, Sum, Vote
from tallyhouse.model.job import JobSpec
from tallyhouse.model.stopping import Lead
from tallyhouse.values import Weighted
from tests.sim.system.seen import Plan

AGGREGATES = {"sum": Sum(), "stats": Stats(lo=0, hi=10), "vote": Vote(["a", "b"]), "collect": Collect()}
WEIGHTED_VOTE = Vote(["a", "b"], max_weight=1e9)  # so no lead is safe while a seat is missing
INVALID = {
    "sum": [(math.nan, "not_finite"), ("6", "wrong_type")],
    "stats": [(11, "out_of_range"), (math.inf, "not_finite"), (None, "wrong_type")],
    "vote": [("c", "not_a_choice"), (1, "wrong_type")],
    "collect": [],
}


class Workload(NamedTuple):
    """Each tuple holds the choices that the cluster, a job or a worker draws from."""

    share: int  # of the seeds, in percent
    nodes: tuple = ("abc",) * 4 + ("abcde",)
    shards: tuple = (1,) * 7 + (2,)
    catalog_share: float = 0.3  # of the seeds, that have one and so a live count
    drifts: tuple = (0.0, 0.0, 0.001, 0.001, 0.01, 0.01, 0.01, 0.3)  # the most by which a clock's rate is out
    syncs_s: tuple = (0.001, 0.004, 0.01)
    sync_spread: float = 0.5  # the share by which one sync may be quicker or slower
    trips_s: tuple = ()  # the longest between two nodes, if they are far apart
    snapshot_entries: tuple = (15, 50, 20_000)
    faults_s: float = 4.0  # for which faults strike
    fault_gaps_s: tuple = (0.15, 0.4, 1.0, 2.0)
    resends: tuple = (0.0, 0.05, 0.2)  # the share of a worker's frames that carry some
    versions: tuple = ((None,),) * 4 + (("1",), ("1", "1", "2"), (None, "1"))  # of the fleet's handlers
    late_policies: tuple = ("auto", "auto", "carry", "carry", "refuse")
    late_windows_s: tuple = (0.0, 0.2, 0.8, 30.0)
    late_shares: tuple = (0.0, 0.2, 1.0, 1.0)
    workers: tuple = (3, 4, 5, 6, 7, 8)
    gateways: tuple = (1,) * 9 + (2,)  # of a node
    jobs: tuple = (1, 2, 3)
    kinds: tuple = tuple(AGGREGATES)
    relays: tuple = (0, 0, 0, 0, 0, 1, 2)
    slots: tuple = (1, 2, 8, 32)
    deadlines_s: tuple = (0.1, 0.3, 0.6, 1.0)
    patiences_s: tuple = (None,) * 7 + (0.0, 0.4, 5.0)
    attempts: tuple = (1, 2, 3, 3)
    periods_s: tuple = (None, 0.25, 0.4, 0.7)
    quorums: tuple = (0.5, 0.7, 0.9, 1.0)
    floors: tuple = (0.1, 0.5, 0.8, 1.0)
    closing_rules: tuple = ("default", "default", "quorum", "deadline", "decided")
    flaws: tuple = (0, 0.05, 0.3)  # the share of a worker's answers that fail
    key_share: float = 0.4  # of submitted inputs
    cancel_share: float = 0.15  # of those, running or not,
    cancel_within_s: float = 0.3  # so soon after
    bursts: tuple = (1,)  # inputs that a driver submits at once
    most_rounds: float = math.inf  # a driver then adds no more
    slow_minority: float = 0.0  # the share of workers that take seconds over every task
    fast_s: float = 1.0  # the most that the others then take
    fanout_shares: tuple = (0.01, 0.25, 0.5, 0.8, 1.0, 1.5)  # of the fleet, rounded up
    quiet_s: float = 0.0  # before which a job with no period gets no input
    skills: tuple = (("answer",),)  # the handlers that a worker has. A job asks for any of them.
    broken_share: float = 0.0  # of the workers, whose first handler always fails
    value_bytes: tuple = ()  # of each collected value, if they are large
    uplinks_bytes_per_s: tuple = (None,)  # of a worker that has no relay
    faults: tuple = ()  # that it has more often than others do
    tags: tuple = ()  # that a worker has
    tags_in_turn: tuple = ()  # or these, which are not drawn
    panels: tuple = ()  # that a job has in place of a fan-out
    waves: tuple = ()  # of a job with no panel
    retries: tuple = ()  # how often each of a worker's tasks asks to retry
    has_large_gateways: bool = False  # each acts as if it had thousands of workers
    first_job: tuple = ()  # (field, choices) in which the first job differs from the others
    groups: tuple = ()  # the nodes of the catalog and of each shard, if not every node has every group
    is_aimed: bool = False  # just one worker is slow, and faults strike it, its relay or its node
    is_large: bool = False  # the cluster acts as a large one does, whatever the seed
    backlog: int = 0  # if any, the driver only keeps so many inputs unanswered, and no fault strikes a worker
    seats_each: tuple = ()  # a job's `seats_per_worker`
    has_runs: bool = False  # inputs come as those of `enqueue` do
    idle_jobs: int = 0  # on each shard, that never run. Each has a need of its own.


LONG = Workload(
    share=17,
    jobs=(1, 1, 2),
    relays=(0, 0, 1, 1, 2),
    slots=(1, 2, 8, 8),
    deadlines_s=(4.0, 4.0, 6.0, 6.0, 10.0, 30.0),
    patiences_s=(None,) * 6 + (0.5, 2.0, 8.0, 20.0),
    periods_s=(None, None, 1.5),
    quorums=(0.7, 0.9, 1.0, 1.0),
    floors=(0.1, 0.1, 0.3, 0.5),
    closing_rules=("default", "default", "default", "quorum", "decided"),
    flaws=(0, 0, 0.05),
    most_rounds=3,
    slow_minority=0.4,
    fanout_shares=(0.5, 0.8, 1.0, 1.5),
)
# Each round needs every worker, and the workers are busy.
FULL = LONG._replace(
    share=0,
    jobs=(1, 2),
    slots=(1, 2),
    deadlines_s=(6.0, 10.0, 30.0),
    patiences_s=(None, None, None, 8.0),
    quorums=(1.0,),
    floors=(0.1,),
    closing_rules=("quorum",),
    flaws=(0,),
    bursts=(1, 4),
    most_rounds=6,
    slow_minority=0.2,
    fanout_shares=(1.0,),
)
# Most rounds wait for one worker alone, and so seal the moment that its seat leaves the base.
AIMED = FULL._replace(
    share=10,
    is_aimed=True,
    slots=(1, 32, 32),
    deadlines_s=(4.0, 6.0, 6.0, 10.0),
    patiences_s=(None, None, None, 0.0, 0.5, 1.0, 8.0),
    periods_s=(None, 1.0, 1.0),
    fast_s=0.3,
    bursts=(1,),
)
# Enough workers, relays and gateways for deaths to come in crowds, and for rounds to have homes.
CROWD = Workload(
    share=3,
    workers=(24, 40, 40, 64),
    gateways=(1, 2, 2),
    is_large=True,
    jobs=(1, 2),
    relays=(0, 6, 9, 12),
    slots=(2, 8, 8),
    deadlines_s=(1.0, 2.0, 2.0, 6.0),
    periods_s=(None, 1.0, 2.0),
    quorums=(0.7, 0.9, 1.0),
    floors=(0.1, 0.1, 0.5),
    flaws=(0, 0, 0, 0.05),
    most_rounds=4,
    slow_minority=0.1,
    fanout_shares=(0.1, 0.1, 0.3, 1.0),
    faults=("machines_die", "worker_stalls"),
)
# No worker dies and none is spare, so every seal must have them all, whatever befalls the coordinator.
WHOLE = FULL._replace(
    backlog=8,
    workers=(4, 8, 12),
    gateways=(1, 2),
    jobs=(1,),
    relays=(0, 1, 1, 2),
    versions=((None,),),
    deadlines_s=(70.0,),  # in which the slow worker can work off the backlog
    patiences_s=(None,),
    attempts=(2, 3, 3),
    periods_s=(None,),
    cancel_share=0.0,
    slow_minority=0.01,
    fast_s=0.4,
    faults_s=10.0,
    fault_gaps_s=(1.0, 2.0, 4.0),
)
# Some round is always due, so every failover shows in a seal's time.
TIMED = Workload(
    share=0,
    catalog_share=1.0,
    drifts=(0.0, 0.001),
    snapshot_entries=(20_000,),
    fault_gaps_s=(4.0,),
    faults_s=6.0,
    versions=((None,),),
    jobs=(1,),
    relays=(0,),
    slots=(32,),
    deadlines_s=(2.0,),
    periods_s=(0.25,),
    closing_rules=("deadline",),
    flaws=(0,),
    sync_spread=0.1,
)
SEATS_EACH = 2, 2, 3, 5
TWO_HANDLERS = (("answer", "review"),) * 4 + (("answer",), ("review",))

WORKLOADS = {
    "brisk": Workload(share=26),
    "scarce": Workload(
        share=16,
        jobs=(2, 2, 3),
        slots=(1, 1, 2),
        deadlines_s=(0.6, 1.0, 2.0),
        periods_s=(None, None, 0.7, 1.5),
        floors=(0.1, 0.1, 0.5, 1.0),
        bursts=(1, 1, 4),
        most_rounds=8,
    ),
    "cancels": Workload(
        share=4,
        periods_s=(None,),
        deadlines_s=(1.0, 2.0),
        slots=(2, 8, 32),
        quorums=(0.9, 1.0),
        fanout_shares=(0.5, 1.0, 1.0),
        key_share=0.9,
        cancel_share=0.7,
        cancel_within_s=0.6,
        bursts=(1, 4),
    ),
    "backlogs": Workload(
        share=0,
        has_runs=True,
        versions=((None,), ("1",), ("1", "1", "2"), (None, "1")),
        slots=(1, 2, 8),
        deadlines_s=(0.6, 1.0, 2.0),
        periods_s=(None, None, None, 0.4),
        floors=(0.5, 0.8, 1.0),
        fanout_shares=(0.25, 0.5, 0.8, 1.0, 1.5),
        key_share=1.0,
        bursts=(1, 4),
        most_rounds=12,
        faults=("machines_die", "worker_stalls"),
    ),
    "long": LONG,
    "panels": LONG._replace(
        share=0,
        deadlines_s=(1.0, 4.0, 6.0),
        flaws=(0, 0.05, 0.3),
        tags=(("x",), ("x",), ("x",), ("y",), ("y",), ("y",), ("x", "y"), ()),
        panels=({"x": 1, "y": 1}, {"x": 2, "y": 1}, {"x": 2, "y": 4}),
    ),
    "rolling": LONG._replace(
        share=0,
        workers=(4, 6, 6, 7),
        jobs=(1, 2),
        versions=((None,),),
        slots=(1, 1, 2, 8),
        deadlines_s=(4.0, 6.0),
        periods_s=(None, 0.5, 1.0),
        quorums=(0.9, 1.0),
        floors=(0.5,),
        flaws=(0,),
        fault_gaps_s=(0.3, 0.6),
        tags_in_turn=(("x", "y"), ("x",)),
        panels=({"x": 2, "y": 2}, {"x": 3, "y": 3}),
        faults=("rolling_drain",),
    ),
    "judges": LONG._replace(
        share=0,
        workers=(5, 6, 8, 10),
        jobs=(1, 2, 2),
        kinds=("vote",),
        versions=((None,),),
        drifts=(0.0, 0.001, 0.01),
        slots=(1, 1, 2, 8),
        deadlines_s=(2.0, 2.0, 6.0, 10.0),
        patiences_s=(None, None, None, 0.4, 8.0),
        periods_s=(None, None, None, 1.5),
        closing_rules=("default",),
        flaws=(0, 0, 0.3),
        most_rounds=5,
        slow_minority=0.2,
        fanout_shares=(0.5, 0.8, 1.0),
        tags=(("x",), ("x",), ("y",), ("y",), ("x", "y"), ()),
        panels=(None, None, None, {"x": 1, "y": 1}, {"x": 2, "y": 2}),
        waves=(None, None, 2, 3),
        retries=(0, 0, 1, 2, 3),
        has_large_gateways=True,
    ),
    "unlike": LONG._replace(
        share=8,
        jobs=(2,),
        kinds=("vote", "vote", "sum"),
        slots=(8, 32),
        deadlines_s=(5.0, 10.0),
        periods_s=(None,),
        fanout_shares=(1.0, 1.0, 1.5),
        quiet_s=2.5,
        skills=TWO_HANDLERS,
        broken_share=0.2,
        first_job=(("deadlines_s", (0.3, 0.5)), ("periods_s", (0.3, 0.4)), ("quorums", (1.0,))),
    ),
    "queued": LONG._replace(
        share=8,
        jobs=(2,),
        slots=(1,),
        deadlines_s=(10.0, 18.0),
        periods_s=(None, 1.5),
        flaws=(0, 0, 0.3),
        most_rounds=2,
        fanout_shares=(0.01, 0.25, 0.5, 1.0, 1.0),
        faults=("rolling_restart", "hand_back"),
        skills=TWO_HANDLERS,
    ),
    "bulky": LONG._replace(
        share=8,
        jobs=(1,),
        kinds=("collect",),
        periods_s=(None,),
        value_bytes=(10, 3_000, 60_000, 60_000, 180_000),
        uplinks_bytes_per_s=(None, 100_000, 100_000),
        faults=("sent_away", "kill_gateway"),
    ),
    "samples": LONG._replace(
        share=0,
        workers=(1, 2, 3, 4, 6),
        seats_each=SEATS_EACH,
        slots=(1, 2, 4, 8, 32),
        deadlines_s=(2.0, 4.0, 6.0),
        flaws=(0, 0, 0.3),
        slow_minority=0.2,
        fast_s=0.5,
        tags=(("x",), ("x",), ("y",), ("y",), ("x", "y")),
        panels=(None, None, None, {"x": 3, "y": 2}, {"x": 4, "y": 6}),
        retries=(0, 0, 0, 2),
    ),
    "aimed": AIMED,
    "crowd": CROWD,
    "throng": CROWD._replace(share=0, workers=(150, 250), relays=(0, 24, 24), slow_minority=0.02),
    "full": FULL,
    "whole": WHOLE,
    "far": TIMED._replace(trips_s=(0.02, 0.05, 0.078, 0.078), syncs_s=(0.001,)),
    "slow-disks": TIMED._replace(syncs_s=(0.03, 0.06, 0.09, 0.09)),
    "overlapping": FULL._replace(jobs=(1,), relays=(0,), slots=(8,), deadlines_s=(6.0,), periods_s=(0.3,)),
    "straggling": Workload(
        share=0,
        jobs=(1,),
        relays=(0,),
        slots=(32,),
        deadlines_s=(2.0,),
        periods_s=(0.4,),
        quorums=(1.0,),
        flaws=(0,),
        slow_minority=0.8,
        fanout_shares=(1.0,),
    ),
    "split": FULL._replace(groups=("cde", "abc", "cde"), fanout_shares=(0.8, 1.0, 1.0, 1.5), slots=(2, 8)),
}


def workload_of(random, wanted):
    """The seed's own, unless one is wanted or named."""
    drawn = random.choices(list(WORKLOADS), [workload.share for workload in WORKLOADS.values()])[0]
    return wanted if isinstance(wanted, Workload) else WORKLOADS[wanted or drawn]


def plan_job(random, workload, number, shard, workers, versions):
    if number == 1:
        workload = workload._replace(**dict(workload.first_job))
    kind, close = random.choice(workload.kinds), random.choice(workload.closing_rules)
    is_default = close == "default" or (close == "decided" and kind != "vote")
    spec = JobSpec(
        handler=random.choice(workload.skills[0]),
        aggregate=AGGREGATES[kind],
        fanout=math.ceil(workers * random.choice(workload.fanout_shares)),
        deadline=random.choice(workload.deadlines_s),
        version=random.choice([None, None, "*", versions[-1]]),
        quorum=random.choice(workload.quorums),
        floor=random.choice(workload.floors),
        every=random.choice(workload.periods_s),
        late=random.choice(workload.late_policies),
        late_window=random.choice(workload.late_windows_s),
        late_share=random.choice(workload.late_shares),
        grace=random.choice([0.0, 0.0, 0.05]),
        keep=random.choice([None, 600.0]),
        keep_values=random.random() < 0.3,
        priority=random.choice([0, 0, 0, 1]),
        weight=random.choice([1.0, 1.0, 3.0]),
        attempts=random.choice(workload.attempts),
        **({} if is_default else {"close": close}),
    )
    if workload.seats_each:
        each = random.choice(workload.seats_each)
        spec = replace(spec, seats_per_worker=each, fanout=spec.fanout * random.randint(1, each))
        if kind == "vote" and each > 1:
            spec = replace(spec, aggregate=WEIGHTED_VOTE)
    if workload.panels and (panel := random.choice(workload.panels)):
        spec = replace(spec, fanout=0, panel=panel)
    elif workload.waves and (wave := random.choice(workload.waves)):
        spec = replace(spec, wave=wave, until=Lead(wave), late="refuse")
    if (patience := random.choice(workload.patiences_s)) is not None:
        spec = replace(spec, patience=patience)
    return Plan(number, shard, kind, spec, {spec.fanout}, patience, bool(workload.backlog), workload.has_runs)


def answer(kind, random, flaws, value_bytes, has_weights=False):
    """A value, and the reason for which it must be refused, if any."""
    if random.random() < flaws:
        return random.choice([("it broke", "handler_error"), ("no view", "abstained"), *INVALID[kind]])
    if value_bytes:
        return random.randbytes(random.choice(value_bytes)), None
    if kind == "vote":
        ballot = random.choice("aab")
        return Weighted(ballot, random.randint(1, 4)) if has_weights else ballot, None
    if kind == "stats":
        return random.choice([random.randint(0, 10), random.uniform(0, 10)]), None
    numbers = [random.randint(-(10**6), 10**6), random.uniform(-1, 1) * 1e18, random.getrandbits(70)]
    return random.choice(
        numbers + ([random.randbytes(9), "text", [1, None]] if kind == "collect" else [])
    ), None
