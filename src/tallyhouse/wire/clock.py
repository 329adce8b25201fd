"""What a shard's replicas tell each other about the time while they have no leader."""

from tallyhouse.wire.mesh import Notice


class ClockEstimate(Notice):
    """replica.anchor explains both times."""

    clock: float  # the shard's clock has surely come this far
    calendar: float  # the sender's best guess, or infinity if it has none
    is_in_step: bool = False  # it has followed a leader so lately that it cannot have drifted
