"""A judge's weight, in a `Vote` or `Stats`. A plain value has a weight of 1."""

import math
from typing import Any

from tallyhouse.aggregates.base import judge_number
from tallyhouse.aggregates.encoded import pair, scalar
from tallyhouse.values import EXT_WEIGHTED, Weighted

HEAVIEST = 1e9  # so that one plain vote still shows in a round's total, as a float64


def halves(blob: bytes) -> tuple[bytes, bytes] | None:
    """The value and the weight, if it is a `Weighted` or a dict that stands for one."""
    return pair(blob, EXT_WEIGHTED, ("value", "weight")) or pair(blob, EXT_WEIGHTED, ("array", "weight"))


def decoded_halves(item: Weighted | dict[str, Any]) -> tuple[Any, float]:
    if isinstance(item, Weighted):
        return item.array, item.weight
    return item["value" if "value" in item else "array"], item["weight"]


def judge_weight(blob: bytes, most: float = HEAVIEST) -> str | None:
    return judge_number(scalar(blob), (math.ulp(0.0), most))


def weight_wanted(most: float = HEAVIEST) -> str:
    return f"a weight must be a number above zero and at most {most:,.15g}"
