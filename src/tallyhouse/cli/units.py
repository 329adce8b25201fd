"""Reads times and sizes that have units."""

import re

UNIT_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
_NUMBER = r"([0-9]{1,19}(?:\.[0-9]+)?)"


def parse_seconds(text: str) -> float | None:
    """As in 90s, 5m, 2h or 7d. None for anything else."""
    match = re.fullmatch(_NUMBER + "([smhd])", text)
    return float(match[1]) * UNIT_S[match[2]] if match else None


def parse_bytes(text: str) -> int | None:
    """As in 200G, 200GB or 200GiB, which are all powers of 1,024. None for anything else."""
    match = re.fullmatch(_NUMBER + " ?(?:([KMGTP])I?)?B?", text.upper())
    return round(float(match[1]) * 1024 ** " KMGTP".index(match[2] or " ")) if match else None
