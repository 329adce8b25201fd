"""When periodic chores are due. Waking a process costs more than most chores do, so they fall together."""

EARLY_S = 0.002  # that a timer may fire


def next_multiple(period_s: float, now: float) -> float:
    """When to do a chore next that has just been done. Processes on one machine get the same answer."""
    return ((now + EARLY_S) // period_s + 1) * period_s
