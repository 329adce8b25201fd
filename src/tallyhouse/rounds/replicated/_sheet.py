"""Stands in for _sheet.c where that is not built. It is enough for a driver to read pages, and no more."""

from tallyhouse.rounds.replicated.run_rules import RoundResults, gather

__all__ = ["RoundResults", "gather"]
