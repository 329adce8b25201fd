"""Aggregates: what a round accepts from a worker, and how it combines what it accepted."""

from tallyhouse.aggregates.base import Values
from tallyhouse.aggregates.fields import Aggregate, Fields, coerce
from tallyhouse.aggregates.items import Collect, Collected, Ranked, TopK
from tallyhouse.aggregates.numbers import Histogram, HistogramResult, Stats, StatsResult, Sum
from tallyhouse.aggregates.tensors import TensorMean
from tallyhouse.aggregates.vector import VectorMean
from tallyhouse.aggregates.vote import Vote, VoteResult

__all__ = [
    "Aggregate",
    "Collect",
    "Collected",
    "Fields",
    "Histogram",
    "HistogramResult",
    "Ranked",
    "Stats",
    "StatsResult",
    "Sum",
    "TensorMean",
    "TopK",
    "Values",
    "VectorMean",
    "Vote",
    "VoteResult",
    "coerce",
]
