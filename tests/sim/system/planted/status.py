"""Bugs against promise 4. Most switch off one of the mechanisms that guard it."""

import math
from unittest.mock import patch

from tallyhouse.gateway.presence import roster
from tallyhouse.gateway.presence.leases import Cause, Leases
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.benching import Benching
from tallyhouse.gateway.seating.recounts import SupplyCounter
from tallyhouse.liveness.detector import Detector
from tallyhouse.model.job import ANY_VERSION, JobSpec
from tallyhouse.replica.forwarding import Forwarder
from tallyhouse.rounds.leading.closing.ballots import Ballots
from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.presence.gateways import NO_SUPPLY, Session
from tallyhouse.rounds.leading.presence.hearing import Hearing
from tallyhouse.rounds.leading.presence.missing import Missing
from tallyhouse.rounds.leading.presence.outages import Outages
from tallyhouse.rounds.leading.presence.outlook import Outlook
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.presence.splits import Splits
from tallyhouse.rounds.leading.presence.succession import Succession
from tallyhouse.rounds.leading.seating.attempts import Attempts
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.rounds.leading.seating.panel_offers import PanelOffers
from tallyhouse.rounds.leading.seating.roll_call import RollCall
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tallyhouse.rounds.leading.seating.waits import Waits
from tallyhouse.rounds.leading.tending import Tending
from tests.sim.system.planted.bug import bug
from tests.sim.system.planted.stories import (
    BACKLOG,
    BRISK,
    CHURN,
    COUNTED,
    IDLE,
    LONE_SEAT,
    NEWCOMERS,
    PANEL,
    QUEUE,
    RELAYED,
    ROLLING,
    SAMPLES,
    SPLIT,
    UNLIKE,
    no_candidates,
    slow_counts,
    slow_dials,
    slow_moves,
)

HELD = "the seats of the living"
WAITING = "the seats that wait for a worker"
UNKNOWN = "its unknown seats"
PATIENT = {"patiences_s": (8.0,), "deadlines_s": (10.0,)}


# A worker that stops being heard keeps its seats.


@bug(SeatTable, "hear", PANEL.but("worker_stalls"), HELD)
def a_silent_worker_is_not_awaited(hear, table, session, report, clock, witness):
    return hear(table, session, report, clock, witness._replace(silent_since=-math.inf))


@bug(SeatTable, "__init__", PANEL.but("machines_die", deadlines_s=(10.0,), patiences_s=(8.0,)), HELD)
def a_long_patience_is_cut_to_a_grace(init, table, fanout, attempts, patience, deadline):
    init(table, fanout, attempts, min(patience, 3.0), deadline)


@bug(Waits, "await_closed", PANEL.but("worker_moves"), HELD)
def a_closed_connection_is_a_death(*_):
    pass


@bug(Leases, "close", PANEL.but("sent_away"), HELD)
def moving_workers_are_silent(close, leases, connection, cause, *more):
    close(leases, connection, Cause.DEATH, *more)


@bug(OpenRounds, "lose", PANEL.but("kill_gateway"), HELD)
def no_patience_after_a_lost_gateway(lose, rounds, session, lost_at, outlook):
    lose(rounds, session, -math.inf, outlook)


@bug(Leases, "note_lag", RELAYED.but("relay_freeze", patiences_s=(1.0,)), WAITING)
def a_lagging_relays_workers_are_silent(note_lag, leases, lost_since, now):
    note_lag(leases, None, now)


@bug(SeatTable, "inherit", PANEL.but("worker_stalls", "failover", fault_gaps_s=(0.4,)), HELD)
def a_new_leader_awaits_nobody(inherit, table, *arguments):
    inherit(table, *arguments)
    table.waits = Waits(table.waits.patience)


@bug(Succession, "settle", PANEL.but("lost_with_the_leader", **PATIENT), HELD)
def no_gateway_is_ever_lost_with_a_leader(settle, succession, *_):
    succession.lost_at = -math.inf
    return False


@bug(SeatTable, "evidence", PANEL.but("failover", patiences_s=(0.0,)), HELD)
def takeover_does_not_wait(evidence, table, outlook):
    return evidence(table, Outlook() if outlook.taking_over else outlook)


@bug(Waits, "share", LONE_SEAT.but("stand_in_dies", patiences_s=(20.0,), attempts=(2,), relays=(3,)), HELD)
def a_seats_second_worker_ends_the_wait_for_its_first(*_):
    pass


@bug(PanelOffers, "_fillable_by_trades", ROLLING, "the seats that workers could have traded")
def a_panel_trusts_its_choice_of_workers(*_):
    return 0


# Patience is counted only while the cluster can hear.


@bug(Sessions, "judge", PANEL.but("gateway_lags", patiences_s=(0.0,)), HELD)
def lagging_gateways_seats_are_silent(judge, sessions, *arguments):
    judge(sessions, *arguments)
    for session in sessions.outlook.lagging:
        for key in sessions._rounds:
            open_round = sessions._rounds[key]
            if share := open_round.seats.shares.get(session):
                share.running, open_round.seats._union = 0, None
                sessions._rounds.touch([key])


@bug(Sessions, "judge", PANEL.but("slow_greeting", patiences_s=(0.4,)).unguarded(), HELD)
def patience_runs_while_workers_wait_for_a_greeting(judge, sessions, read_until, clock):
    judge(sessions, read_until, clock)
    sessions.outlook = sessions.outlook._replace(greeted=clock, horizon=clock)


@bug(Hearing, "stop", PANEL.but("stall_through_blackout"), HELD)
def the_clock_of_patience_never_stops(*_, **__):
    pass


@bug(
    Hearing,
    "upset",
    PANEL.but("two_losses", patiences_s=(1.0,), fault_gaps_s=(0.4,)).under(slow_dials).unguarded(),
    HELD,
)
def a_second_lost_gateway_renews_no_patience(*_):
    pass


@bug(Sessions, "_note_deafness", PANEL.but("blackout", patiences_s=(1.0,)), HELD)
def deaf_gateways_are_believed(note_deafness, sessions, session, cut_off_at):
    session.deaf_at = -math.inf


@bug(Session, "hear", PANEL.but("deaf_node", patiences_s=(0.2,), periods_s=(0.3,), workers=(9,)), HELD)
def a_gateway_that_misses_updates_strands_nobody(hear, session, report, clock):
    stranded_at = session.stranded_at
    hear(session, report, clock)
    session.stranded_at = stranded_at


@bug(Outages, "grace_ends", PANEL.but("no_majority", patiences_s=(0.2,)).under(slow_moves).unguarded(), HELD)
def no_patience_after_an_outage(*_):
    return -math.inf


@bug(Sessions, "judge", PANEL.but("stall_through_outage"), HELD)
def patience_runs_while_the_leader_is_frozen(judge, sessions, read_until, clock):
    with patch(f"{Sessions.__module__}.DEAF_STALL_S", math.inf):
        judge(sessions, read_until, clock)


@bug(Sessions, "judge", PANEL.but("slow_welcome", patiences_s=(0.15,)).unguarded(), HELD)
def patience_runs_until_a_workers_inventory_comes(judge, sessions, read_until, clock):
    judge(sessions, read_until, clock)
    sessions.outlook = sessions.outlook._replace(greeted=sessions.outlook.horizon)


@bug(Splits, "judge", SPLIT, HELD)
def splits_go_unnoticed(*_):
    pass


@bug(Forwarder, "to_leader", PANEL.but("bridge", patiences_s=(0.2,)).unguarded(), "promise 4")
def followers_never_relay(*_):
    pass


# A seat that has no worker stays in the base while one could take it.


@bug(Tending, "_begin_sealing", QUEUE, WAITING)
def waiting_seats_leave_the_base(begin_sealing, tending, open_round, labels, *more):
    labels = labels._replace(waiting=0, unoffered=labels.unoffered | labels.waiting)
    return begin_sealing(tending, open_round, labels, *more)


@bug(Sessions, "unheard", COUNTED.but("blackout", "worker_pauses").unguarded(), WAITING)
def no_seat_waits_for_a_silent_worker(*_):
    return 0


@bug(Sessions, "excused", COUNTED.but("sent_away").unguarded(), WAITING)
def no_seat_waits_for_a_moving_worker(*_):
    return 0


@bug(
    Outlook,
    "expects_workers",
    IDLE.but("kill_gateway", late_policies=("refuse",), periods_s=(0.1,), patiences_s=(0.75,))
    .under(lambda: patch("tallyhouse.worker.dialer.BROKEN_PAUSE_S", 0.3))
    .unguarded(),
    WAITING,
)
def no_seat_waits_for_a_lost_gateways_workers(*_):
    return False


@bug(
    SeatTable,
    "hear",
    IDLE.but("cut_from_workers", workers=(3,), periods_s=(0.2,), late_policies=("refuse",)),
    WAITING,
)
def a_task_that_was_never_acknowledged_is_not_dealt_again(hear, table, *arguments):
    news = hear(table, *arguments)
    table._unacknowledged = table.attempts.unacknowledged.seats = 0
    return news


@bug(Sessions, "missing", IDLE.but("paused_at_a_loss", **PATIENT), WAITING)
def a_worker_with_no_seat_gets_only_a_grace(*_):
    return set()


@bug(Missing, "inherit", IDLE.but("lost_with_the_leader", **PATIENT), WAITING)
def a_new_leader_forgets_the_fleets_names(inherit, missing, workers):
    inherit(missing, b"")


@bug(Session, "offers", QUEUE, WAITING)
def a_gateway_is_taken_to_have_no_workers(offers, session, need):
    return NO_SUPPLY if session.name[1] == "a" else offers(session, need)


@bug(
    RollCall,
    "check",
    QUEUE.but(periods_s=(1.0,)).under(
        no_candidates, excused="unknown seats|beside idle workers|anything to wait for"
    ),
    WAITING,
)
def the_roll_is_not_called(check, roll_call, seating, labels):
    return labels


@bug(Assignment, "unseat", CHURN, WAITING)
def a_seats_second_worker_is_forgotten(unseat, round_, workers, seats):
    for worker, seat in zip(workers.tolist(), seats.tolist(), strict=True):
        round_.end_hold(worker, seat)


@bug(Benching, "strike_overdue", UNLIKE, WAITING)
def one_miss_benches(strike_overdue, benching, need, connections, now, key):
    for _ in range(4):
        strike_overdue(benching, need, connections, now)


@bug(Fleet, "is_away", BACKLOG, "having every worker")
def a_whole_queue_starts_while_its_workers_are_away(*_):
    return False


# No seat stays in the base for longer than it should.


@bug(Waits, "end", PANEL.but("holders_drain"), UNKNOWN)
def a_drained_worker_is_awaited(end, waits, seats):
    waits.await_silent(seats, math.inf)


@bug(
    Waits,
    "await_closed",
    PANEL.but(
        "holders_hang_up",
        deadlines_s=(10.0,),
        patiences_s=(20.0,),
        periods_s=(0.5,),
        late_policies=("refuse",),
        attempts=(1,),
    ),
    UNKNOWN,
)
def a_closed_connection_gets_the_whole_patience(await_closed, waits, seats, since):
    waits.await_silent(seats, since)


@bug(Hearing, "ran_out", PANEL.but("holders_die", patiences_s=(0.5,), fault_gaps_s=(2.0,)), UNKNOWN)
def patience_never_runs_out(*_, **__):
    return -math.inf


@bug(Outlook, "expects_workers", PANEL.but(fanout_shares=(1.5,)), UNKNOWN)
def vacant_seats_stay_unknown(*_):
    return True


@bug(Detector, "judge", PANEL.but("machines_die"), "its running seats")
def dead_workers_seats_are_running(judge, detector, connected, live, now):
    judge(detector, connected, live, now)
    detector.heard[: len(connected)][connected] = now
    return connected.copy()


@bug(Offers, "forfeited", LONE_SEAT.but("holders_drain", attempts=(1,)), "anything to wait for")
def a_round_waits_for_seats_that_are_spent(*_):
    return 0


# Attempts, floors, votes and versions.


@bug(Attempts, "hear", LONE_SEAT.but("holders_drain", attempts=(2,)), "being exhausted")
def a_drain_uses_an_attempt(hear, attempts, progress):
    is_news = hear(attempts, progress)
    attempts.drained = 0
    return is_news


@bug(
    SeatTable, "__init__", BRISK.but(attempts=(1,), floors=(1.0,), fanout_shares=(0.5,)), "too many attempts"
)
def attempts_have_no_limit(init, table, fanout, attempts, patience, deadline):
    init(table, fanout, 100, patience, deadline)


@bug(JobSpec, "quorum_count", BRISK.but("worker_deaths", floors=(1.0,)), "its floor")
def deaths_lower_the_floor(quorum_count, spec, base):
    return min(quorum_count(spec, base), max(base, 1))


@bug(
    Ballots,
    "are_decided",
    PANEL.but(kinds=("vote",), closing_rules=("decided",), quorums=(0.5,)),
    "its winner being safe",
)
def votes_close_while_they_could_turn(*_):
    return True


@bug(roster, "meets", BRISK.but(versions=(("1", "2"),)), "mixed versions")
def versions_are_mixed(meets, worker, need):
    return meets(worker, need.at(ANY_VERSION))


@bug(Offers, "_candidates", SAMPLES.but("duplicates", slots=(1,), deadlines_s=(2.0,)), "promise 4")
def full_workers_are_candidates(_, offers, open_round, session):
    """It takes every worker that may have several seats to have room for another."""
    return session.offers(open_round.need).seats


# An old count is never taken as whole.


@bug(SupplyCounter, "_changes", NEWCOMERS.under(slow_counts), WAITING)
def an_old_count_is_taken_as_whole(changes, *given):
    changes(*given)
    return [], []
