"""Stands in for _encoded.c where that is not built, as in the install for workers and drivers."""

from tallyhouse.aggregates.encoded_rules import floats, is_value, normal_form, pick

__all__ = ["floats", "is_value", "normal_form", "pick"]
