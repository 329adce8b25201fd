"""The stories in which planted bugs show. All have three nodes, one shard, steady clocks and one job."""

from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from tallyhouse.gateway.seating import recounts
from tallyhouse.rounds.leading.seating import returners
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.rounds.leading.starting import watchlist
from tallyhouse.worker import dialer, receipts
from tests.sim.system.planted.bug import Story
from tests.sim.system.workloads import AIMED, WORKLOADS, Workload

NO_FAULT = "duplicates"  # of consensus messages, which harm nothing
PLAIN = {
    "nodes": ("abc",), "shards": (1,), "gateways": (1,), "catalog_share": 0.0, "drifts": (0.001,),
    "versions": ((None,),), "relays": (0,), "jobs": (1,), "patiences_s": (None,), "fault_gaps_s": (1.0,),
}  # fmt: skip


def slow_moves():
    """As in a large fleet, workers take long to find another gateway."""
    return patch.object(dialer, "MOVE_PAUSE_S", 1.5)


def slow_dials():
    """Each new attempt, after a lost connection, waits for 0.7 s."""
    failed = dialer.Dialer.failed

    def dawdle(self, why, now):
        self.dial = replace(failed(self, why, now), at=now + 0.7)
        return self.dial

    return patch.object(dialer.Dialer, "failed", dawdle)


@contextmanager
def second_seats():
    """As when thousands have moved since: a worker's new gateway is not told that it has answered.

    The workers keep no receipts, as the protocol allows, and so run the second seat.
    """
    with patch.object(returners, "KEPT_REPORTS", 0), patch.object(receipts, "KEPT", 0):
        yield


@contextmanager
def slow_counts():
    """As if the idle jobs were thousands, and all had work."""
    with (
        patch.object(watchlist, "SPARE_NEEDS", 1000),
        patch.multiple(recounts, RECOUNT_S=0.04, UNMET_SHARE=1),
    ):
        yield


def no_candidates():
    """The leader miscounts the workers that could take a seat, so that only the roll shows them."""
    return patch.object(Offers, "_candidates", lambda *_: 0)


# Rounds follow one another closely, and results are always on their way.
BRISK = Story(
    Workload(share=0, **PLAIN)._replace(
        periods_s=(0.25,), deadlines_s=(0.6,), slots=(8,), fanout_shares=(1.0,), flaws=(0.3,), resends=(0.2,)
    ),
    (NO_FAULT,),
)
# No job has its floor of workers for long.
BACKLOGS = Story(
    WORKLOADS["backlogs"]._replace(**PLAIN)._replace(fanout_shares=(1.5,), floors=(1.0,)), (NO_FAULT,)
)
# Each round needs every worker, and all but one soon answer. The faults are aimed at that one.
PANEL = Story(
    AIMED._replace(**PLAIN)._replace(
        workers=(6,), slots=(32,), deadlines_s=(6.0,), periods_s=(1.0,), kinds=("sum",)
    ),
    (NO_FAULT,),
)
# A worker with two tags must sit for the first one's floor, until the worker with only that is replaced.
ROLLING = Story(WORKLOADS["rolling"]._replace(**PLAIN), ("rolling_drain",)).but(
    workers=(4,),
    tags_in_turn=(("x",), *[("x", "y")] * 3),
    panels=({"x": 2, "y": 3},),
    floors=(0.6,),
    slots=(8,),
    periods_s=(0.5,),
    fault_gaps_s=(2.0,),
)
# Two workers may each take two seats, and many rounds have more than that.
SAMPLES = PANEL.but(
    "worker_moves", "kill_gateway", workers=(2,), seats_each=(2,), fanout_shares=(2.5,), floors=(1.0,)
)
RELAYED = PANEL.but(relays=(3,))
# It is busy with one job, so its seat in the other waits for it.
QUEUE = PANEL.but(slots=(1,), jobs=(2,), periods_s=(3.0,))
# So briefly that the leader only counts the workers that are away.
COUNTED = QUEUE.but(patiences_s=(0.75,))
# One slow seat is a whole round, and there are workers to spare.
LONE_SEAT = PANEL.but(
    is_aimed=False,
    slow_minority=1.0,
    fanout_shares=(0.01,),
    floors=(1.0,),
    periods_s=(None,),
    most_rounds=2,
    deadlines_s=(10.0,),
)
# All answer at once, so that most faults strike between two rounds.
IDLE = PANEL.but(is_aimed=False, slow_minority=1e-9, fast_s=0.05, periods_s=(0.4,), workers=(9,))
# Beside idle jobs, workers keep coming, and each round has a seat for every one.
NEWCOMERS = IDLE.but(
    "roll_out", idle_jobs=30, workers=(5,), fanout_shares=(1.5,), floors=(0.1,), fault_gaps_s=(0.4,)
)
# Workers keep moving and nobody waits for them, so seats reach two workers each.
CHURN = PANEL.but(
    "sent_away",
    "worker_moves",
    is_aimed=False,
    workers=(12,),
    slow_minority=0.4,
    fast_s=1.0,
    periods_s=(None,),
    bursts=(4,),
    patiences_s=(0.0,),
    attempts=(3,),
    late_policies=("refuse",),
    fault_gaps_s=(0.15,),
)
# Far more inputs wait than the fleet could answer within one deadline.
BACKLOG = Story(
    WORKLOADS["whole"]._replace(**PLAIN | {"relays": (1,), "fault_gaps_s": (2.0,), "slow_minority": 1e-9}),
    ("relay_freeze",),
).but(workers=(3,), slots=(1,), backlog=50, deadlines_s=(9.0,), faults_s=1.0, kinds=("sum",))
SPLIT = Story(WORKLOADS["split"]._replace(**PLAIN), ("split",))
CANCELS = Story(WORKLOADS["cancels"]._replace(**PLAIN), (NO_FAULT,))
UNLIKE = Story(WORKLOADS["unlike"]._replace(**PLAIN | {"jobs": (2,)}), (NO_FAULT,))
