"""A change of a budget, as made to the budget that the job has by then, so that no other change is lost."""

from collections.abc import Mapping

from tallyhouse.errors import Conflict
from tallyhouse.model.notes import Amounts


def changed(changes: Mapping[str, float | None], present: Amounts) -> Amounts:
    """None removes a name."""
    return {name: most for name, most in {**present, **changes}.items() if most is not None}


def replaced(seen: Amounts, given: Amounts, present: Amounts) -> Amounts:
    """`given` takes the place of `seen`. A name that it only repeats may have been copied, or be meant."""
    for name, most in given.items():
        if most == seen.get(name) != present.get(name):
            raise Conflict(
                f"the budget of {name!r} has been changed since this job was last read. "
                "Use change_budget() with only the names to change, or call info() first"
            )
    return changed(dict.fromkeys(seen) | given, present)
