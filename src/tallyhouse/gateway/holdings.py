"""Which of a gateway's workers hold which seats in one shard's open rounds."""

import numpy as np

from tallyhouse.gateway.roster import Roster
from tallyhouse.wire.columns import Column, among, true_at
from tallyhouse.wire.mesh import CLAIM, LEFT, OWED, SILENT

Rows = tuple[Column, Column, Column]  # round keys, seats and slots; slot 0 once the worker has let it go

_NONE: Rows = np.zeros(0, "u8"), np.zeros(0, "u4"), np.zeros(0, "i8")


class Holdings:
    """Each change is also noted as a claim, for the shard's leader."""

    def __init__(self, roster: Roster) -> None:
        self.open: set[int] = set()
        self._roster = roster
        self._parts: list[Rows] = [_NONE]
        self._claims: list[bytes] = []
        self._moving = np.zeros(0, CLAIM)  # seats of workers that are between two connections
        self._lapses = np.zeros(0)  # and when each stops being owed here
        self._former: dict[int, Column] = {}  # by round, once its seats are offered again
        self._shared: set[int] = set()  # rounds in which a seat may have two workers here

    @property
    def has_claims(self) -> bool:
        return bool(self._claims)

    def take_claims(self) -> bytes:
        claims, self._claims = self._claims, []
        return b"".join(claims)

    def add(self, keys: Column, seats: Column, slots: Column) -> None:
        self._parts.append((keys, seats, slots))
        self._claim(keys, seats, slots, np.where(self._roster.live[slots], OWED, LEFT))

    def adopt(self, keys: Column, seats: Column, slots: Column) -> None:
        """Seats that workers brought with them from an earlier connection."""
        self._shared.update(keys.tolist())
        self.add(keys, seats, slots)

    def claim_empty(self, key: int, seats: Column, state: int) -> None:
        """For seats that were asked for here, and have not been given to a worker."""
        keys = np.full(len(seats), key, "u8")
        self._claim(keys, seats, np.zeros(len(seats), int), state)
        self._claim_living(keys, seats)

    def release(self, keys: Column, seats: Column, slots: Column, state: int = SILENT) -> None:
        held, _ = self.find(keys, seats)
        held = held[np.isin(self.slots_at(held), slots)]
        self._claim_rows(held, state)
        self._rows()[2][held] = 0
        self._claim_living(keys, seats)

    def reopen(self, key: int) -> Column:
        """Some of its seats are to be offered again. Returns the ids of all who have had one."""
        keys, _, slots = self._rows()
        self._shared.add(key)
        holders = self._former[key] = np.union1d(
            self._roster.worker[slots[keys == key]], self._former.get(key, _NONE[0])
        )
        return holders

    def changed(self, changed: Column, gone: Column, awaited: Column) -> None:
        """By slot: whose liveness changed, who has left, and until when a moving worker owes its seats."""
        keys, seats, slots = self._rows()
        hit = true_at(changed.take(slots))
        if len(hit):
            lapses = awaited[slots[hit]]
            moving, rest = hit[lapses > 0], hit[lapses == 0]
            if len(moving):
                claims = self._make_claims(keys[moving], seats[moving], slots[moving], OWED)
                self._tell(claims)  # a new session may have been told otherwise since it left
                self._moving = np.concatenate((self._moving, claims))
                self._lapses = np.concatenate((self._lapses, lapses[lapses > 0]))
            self._claim_rows(rest, np.where(self._roster.live[slots[rest]], OWED, SILENT))
            slots[hit[gone[slots[hit]]]] = 0
            self._claim_living(keys[rest], seats[rest])

    def lapse(self, now: float) -> None:
        """Give up the seats of workers that have had time to claim them through another connection."""
        if len(self._lapses) and (over := self._lapses <= now).any():
            lapsed, self._moving, self._lapses = self._moving[over], self._moving[~over], self._lapses[~over]
            lapsed["state"] = SILENT
            self._tell(lapsed)
            self._claim_living(lapsed["key"], lapsed["seat"])

    def restart(self, open_rounds: list[int]) -> None:
        """Claim everything afresh, for a new session."""
        self.open = set(open_rounds)
        self.tidy()
        slots, self._claims = self._rows()[2], []
        live = self._roster.live[slots]
        for picked, state in (slots == 0, LEFT), (~live & (slots != 0), SILENT), (live, OWED):
            self._claim_rows(true_at(picked), state)
        self._tell(self._moving)

    def tidy(self) -> None:
        self._former = {key: holders for key, holders in self._former.items() if key in self.open}
        self._shared &= self.open
        keys, seats, slots = self._rows()
        keep = among(keys, np.array(sorted(self.open), "u8"))
        if 2 * len(left := true_at(keep & (slots == 0))) > np.count_nonzero(keep):  # one for a seat is enough
            left = left[np.lexsort((seats[left], keys[left]))]
            keep[left[1:]] = (np.diff(keys[left]) | np.diff(seats[left])) != 0
        rows = true_at(keep)
        self._parts = [(keys[rows], seats[rows], slots[rows])]

    def find(self, keys: Column, seats: Column) -> tuple[Column, Column]:
        """Our rows for any of these seats, and which of the seats each one is."""
        all_keys, all_seats, slots = self._rows()
        likely = np.zeros(1 << 16, bool)
        likely[seats] = True
        rows = true_at(likely[all_seats] & (slots != 0))
        rounds, number = np.unique(keys, return_inverse=True)
        rows = rows[among(all_keys[rows], rounds)]
        wanted, ours = number << 16 | seats, np.searchsorted(rounds, all_keys[rows]) << 16 | all_seats[rows]
        order = np.argsort(wanted)
        found = among(ours, wanted[order])
        return rows[found], order[np.searchsorted(wanted[order], ours[found])]

    def slots_at(self, rows: Column) -> Column:
        return self._rows()[2][rows]

    def _rows(self) -> Rows:
        if len(self._parts) > 1:
            keys, seats, slots = map(np.concatenate, zip(*self._parts, strict=True))
            self._parts = [(keys, seats, slots)]
        return self._parts[0]

    def _claim_living(self, keys: Column, seats: Column) -> None:
        """A seat with two workers is owed while either lives, so the living have the last word."""
        if self._shared and (shared := among(keys, np.array(sorted(self._shared), "u8"))).any():
            held, _ = self.find(keys[shared], seats[shared])
            if len(moving := self._moving):
                self._tell(moving[np.isin(moving["key"], keys[shared]) & np.isin(moving["seat"], seats)])
            self._claim_rows(held[self._roster.live[self.slots_at(held)]], OWED)

    def _claim_rows(self, rows: Column, state: Column | int) -> None:
        keys, seats, slots = self._rows()
        self._claim(keys[rows], seats[rows], slots[rows], state)

    def _claim(self, keys: Column, seats: Column, slots: Column, state: Column | int) -> None:
        self._tell(self._make_claims(keys, seats, slots, state))

    def _make_claims(self, keys: Column, seats: Column, slots: Column, state: Column | int) -> Column:
        claims = np.empty(len(keys), CLAIM)
        claims["key"], claims["seat"], claims["state"] = keys, seats, state
        claims["zone"] = self._roster.zone[slots]
        return claims

    def _tell(self, claims: Column) -> None:
        if len(claims):
            self._claims.append(claims.tobytes())
