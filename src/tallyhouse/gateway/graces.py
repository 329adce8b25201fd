"""Promise 4's grace for workers that their gateway sent away, or whose relay lags or is lost.

None of that is evidence about the workers, so their seats are unknown until the grace is over. Its
length depends on each round's deadline. So only the moment at which it began is kept here, by lease.
"""

import math

import numpy as np

from tallyhouse.rounds.leading.outlook import OUTAGE_GRACE_S, loss_grace_s
from tallyhouse.wire.columns import Column

LEAST_S = 0.2  # however short the deadline, since TCP takes this long to resend a lost packet
LONGEST_S = OUTAGE_GRACE_S


class Graces:
    def __init__(self) -> None:
        self._leases = np.zeros(0, "i8")  # sorted
        self._began = np.zeros(0)

    def __bool__(self) -> bool:
        return bool(len(self._leases))

    def begin(self, leases: Column, since: Column | float) -> None:
        """A lease that has a grace keeps it."""
        self._leases, first = np.unique(np.concatenate((self._leases, leases)), return_index=True)
        self._began = np.concatenate((self._began, np.broadcast_to(since, len(leases))))[first]

    def end(self, leases: Column) -> None:
        self._keep(~np.isin(self._leases, leases))

    def expire(self, now: float) -> None:
        if self:
            self._keep(self._began > now - LONGEST_S)

    def ends(self, leases: Column, deadline: float) -> Column:
        """When each one's grace is over, in a round with this deadline. Minus infinity if it has none."""
        places = self._leases.searchsorted(leases)
        has_grace = self._leases.take(places, mode="clip") == leases
        ends = self._began.take(places, mode="clip") + max(LEAST_S, loss_grace_s(deadline))
        return np.where(has_grace, ends, -math.inf)

    def _keep(self, mask: Column) -> None:
        self._leases, self._began = self._leases[mask], self._began[mask]
