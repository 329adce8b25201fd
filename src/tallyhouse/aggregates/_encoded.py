"""Stands in for _encoded.c where that is not built, as in the install for workers and drivers."""

from tallyhouse.aggregates.encoded_rules import as_json, floats, is_value, normal_form, pick

__all__ = ["as_json", "floats", "is_value", "normal_form", "pick"]
