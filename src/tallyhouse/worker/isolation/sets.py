"""Refuses a handler that numbers a set whose copy would have another order. No copy can be given an order."""

import os
from collections.abc import Iterator
from typing import Any

from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation.reading import NAME, Body, Reading, Term

_STARTS_A_LOOP = "GET_ITER", "LOAD_FAST_AND_CLEAR"  # the second, in a comprehension on Python 3.15


def check(reading: Reading) -> None:
    """A set of text has a new order in each run anyway. That matters only if the set-up has used the old."""
    for name, members, is_numbered in (use for body in reading.of_handler for use in _uses(body)):
        if not is_numbered:
            continue
        is_steady = all(map(_has_steady_hash, members))
        if is_steady and list(set(iter(members))) == list(members):
            continue
        earlier = (each for body in reading.of_setup for _, each, _ in _uses(body))
        if {*map(type, members)} <= {int, float} or any(each is members for each in earlier):
            raise Invalid(
                f"it goes by the order of the set `{name}`, and a copy has another order. Use sorted({name}) "
                "throughout, or make the set and all that goes by its order in a hook with "
                "@worker.on_start(per_process=True)"
            )


def has_fixed_hashes() -> bool:
    return os.environ.get("PYTHONHASHSEED", "random") not in ("", "random")


def _has_steady_hash(member: object) -> bool:
    if isinstance(member, tuple):
        return all(map(_has_steady_hash, member))
    return isinstance(member, int | float) or (isinstance(member, str | bytes) and has_fixed_hashes())


def _uses(body: Body) -> Iterator[tuple[str, Any, bool]]:
    """The sets that it goes through, by name, each with whether it gives the members places."""
    edge = [Term("", None)] * 2
    terms = edge + body.terms() + edge
    for at, term in enumerate(terms):
        members: Any = body.find(*term.value) if term.operation == NAME else None
        if type(members) in (set, frozenset) and len(members) > 1:
            outer, inner = (each.value[-1] if each.operation == NAME else "" for each in terms[at - 2 : at])
            is_listed = inner in ("list", "tuple") and terms[at + 1].operation == "CALL"
            is_numbered = inner == "enumerate" or "zip" in (outer, inner)
            if is_listed or is_numbered or terms[at + 1].operation in _STARTS_A_LOOP:
                is_numbered |= is_listed and _shows_places(terms[at - 1], terms[at + 2], terms)
                yield ".".join(term.value), members, is_numbered


def _shows_places(listing: Term, then: Term, terms: list[Term]) -> bool:
    """Whether that list is returned or indexed, itself or as the variable that it is given to."""
    starts = {listing.start}
    if then.operation.startswith("STORE_"):
        starts = {each.start for each in terms if each.operation == NAME and each.value == [then.value]}
    indexed = (each for each in terms if each.operation == "BINARY_SUBSCR" or each[:2] == ("BINARY_OP", "[]"))
    return (
        then.operation == "RETURN_VALUE"
        or then.value == "index"
        or any(each.start in starts for each in indexed)
    )
