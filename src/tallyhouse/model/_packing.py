"""Stands in for _packing.c where that is not built, as in the install for workers and drivers."""

from tallyhouse.model.packing_rules import pack, unpack

__all__ = ["pack", "unpack"]
