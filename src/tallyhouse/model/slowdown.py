"""What a leader has learnt of a slowed job's provider. The next one's throttle starts there."""

from msgspec import Struct


class Slowdown(Struct, frozen=True, array_like=True, gc=False):
    rate: float
    ceiling: float
    growth: float
    active_at: float
