"""Turns shards' asks into tasks. Rounds that start together share a stretch of the ring, and so frames."""

import math
from dataclasses import dataclass

import numpy as np
from msgspec.msgpack import encode

from tallyhouse.gateway.holdings import Holdings
from tallyhouse.gateway.mail import GIVEN, Mail
from tallyhouse.gateway.roster import Roster
from tallyhouse.model.job import Need
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import HURRY_S, QUEUED, VACANT, Ask

STACK = 9  # tasks in a frame; more would pile aligned jobs onto a few workers, and delay their receipts
STACK_BYTES = 64 << 10  # of inputs; a larger one goes alone
EARLY_S = 0.025  # before its start, a task must be on its way
GAP_S = 0.014  # between dispatches, at most
FRAME_S = 0.00008  # and for each frame of the last, so that a quiet gateway dispatches at once
FRAMES = 3000  # in one dispatch, so that results are read in between


@dataclass(slots=True)
class _Asked:
    shard: int
    holdings: Holdings
    ask: Ask
    zero: float  # the shard's clock began then, on ours


class Dispatch:
    def __init__(self, roster: Roster, mail: Mail) -> None:
        self.tasks = 0
        self._roster, self._mail = roster, mail
        self._queue: list[_Asked] = []
        self._next = -math.inf

    @property
    def wake_at(self) -> float:
        """Tasks that are not yet due wait for enough company to fill a frame."""
        return self._next if len(self._queue) >= STACK else max(self._next, _due(self._queue))

    def add(self, shard: int, holdings: Holdings, asks: list[Ask], zero: float) -> None:
        self._queue += [_Asked(shard, holdings, ask, zero) for ask in asks]

    def declare(self, shard: int) -> None:
        """Claim the seats that wait here, or a new leader would have them offered a second time."""
        for item in self._queue:
            if item.shard == shard:
                item.holdings.claim_empty(item.ask.key, np.frombuffer(item.ask.seats, "<u4"), QUEUED)

    def run(self, now: float) -> None:
        if now < self.wake_at:
            return
        queue, self._queue = self._queue, []
        stacks: list[list[_Asked]] = []
        filling: dict[Need, list[_Asked]] = {}
        for item in queue:
            if item.ask.key in item.holdings.open:
                stack = filling.get(item.ask.need)
                if not stack or len(stack) == STACK or _input_bytes([*stack, item]) > STACK_BYTES:
                    stacks.append(stack := [])
                    filling[item.ask.need] = stack
                stack.append(item)
        frames = 0
        for stack in stacks:
            if frames < FRAMES and (len(stack) == STACK or _due(stack) <= now):
                frames += self._offer(stack, now)
            else:
                self._queue += stack
        self._next = now if frames >= FRAMES else now + min(GAP_S, frames * FRAME_S)

    def _offer(self, stack: list[_Asked], now: float) -> int:
        roster, need = self._roster, stack[0].ask.need
        turns = roster.next_in_ring(need, now)
        picks, seats, furthest = [], [], -1
        for item in stack:
            wanted = np.frombuffer(item.ask.seats, "<u4")
            places = self._pick(item, wanted, turns)
            slots = turns[places]
            roster.give(slots, now)
            item.holdings.add(np.full(len(slots), item.ask.key, "u8"), wanted[: len(slots)], slots)
            if len(slots) < len(wanted):
                item.holdings.claim_empty(item.ask.key, wanted[len(slots) :], VACANT)
            furthest = max(furthest, int(places[-1])) if len(places) else furthest
            picks.append(slots)
            seats.append(wanted[: len(slots)])
        if furthest < 0:
            return 0
        roster.pass_turn(need, turns[furthest])
        return self._write(stack, picks, seats, now)

    def _pick(self, item: _Asked, seats: Column, turns: Column) -> Column:
        """The places in `turns` of the first workers that may take these seats."""
        roster, stamp = self._roster, item.ask.stamp
        seated = item.holdings.reopen(item.ask.key) if stamp is None else ()
        for some in turns[: len(seats) + 16], turns:
            able = roster.free(some)
            able &= ~np.isin(roster.worker[some], seated) if stamp is None else roster.returned[some] < stamp
            places = true_at(able)[: len(seats)]
            if len(places) == len(seats):
                break
        return places

    def _write(self, stack: list[_Asked], picks: list[Column], seats: list[Column], now: float) -> int:
        given = np.empty(sum(map(len, picks)), GIVEN)
        given["seat"], given["slot"] = np.concatenate(seats), np.concatenate(picks)
        given["offer"] = np.arange(len(stack)).repeat([len(pick) for pick in picks])
        self.tasks += len(given)
        offers = [(item.shard, item.ask.key, _encode_offer(item, now)) for item in stack]
        return self._mail.send_tasks(given, offers, now)


def _due(asked: list[_Asked]) -> float:
    return min((item.zero + item.ask.start for item in asked), default=math.inf) - EARLY_S


def _input_bytes(stack: list[_Asked]) -> int:
    return sum(len(item.ask.input) for item in stack)


def _encode_offer(item: _Asked, now: float) -> bytes:
    ask = item.ask
    start_ms = max(0, math.ceil((ask.start + item.zero - now) * 1000))
    in_time = ask.lull + item.zero - now > HURRY_S  # or else the round's hurry may have passed already
    moments = ask.due, ask.hold, ask.expires, min(ask.lull, ask.due) if in_time else ask.due
    times = (max(0, int((t + item.zero - now) * 1000) - start_ms) for t in moments)
    return encode((ask.job, ask.need.handler, ask.need.version, ask.input, start_ms, *times))
