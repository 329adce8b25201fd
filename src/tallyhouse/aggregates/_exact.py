"""Stands in for _exact.c where that is not built, as in the install for workers and drivers."""

from tallyhouse.aggregates.exact_rules import total

__all__ = ["total"]
