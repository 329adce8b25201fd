"""Stands in for _exact.c where that is not built, as in the install for workers and drivers."""

from tallyhouse.aggregates.exact_rules import total, total_squares

__all__ = ["total", "total_squares"]
