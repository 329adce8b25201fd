"""Which of the program's isolated handlers a process is for.

Handlers are matched by their names and their workers', and otherwise in order. A value that the worker's
own run never had, such as a name with a pid in it, says nothing.
"""

import threading

from tallyhouse.rerun import Label

registered: list[Label] = []  # in this run of the program
_adding = threading.Lock()


def add(label: Label) -> int:
    with _adding:
        registered.append(label)
        return len(registered) - 1


def find(theirs: list[Label], position: int) -> int | None:
    """The place in this run of the one at that position in the worker's, if it has been registered."""
    unclaimed = list(range(len(theirs)))
    for place, label in enumerate(registered):
        claimed = next((at for at in unclaimed if _may_be(label, theirs[at], theirs)), None)
        if claimed == position:
            return place
        if claimed is not None:
            unclaimed.remove(claimed)
    return None


def objection(found: Label, position: int) -> str:
    """In the worker, which may know of more handlers by now than the process was told."""
    wanted = registered[position]
    if found[:2] != wanted[:2]:
        return (
            f"run again, the program registered {found[0]!r} with version {found[1]!r} in its place. "
            "A handler's name and version must be the same on each run"
        )
    if not _may_be(found, wanted, registered):
        return "run again, the program made its workers in another order. Make them all on one thread"
    return ""


def _may_be(label: Label, other: Label, known: list[Label]) -> bool:
    told = _parts(label) & set().union(*map(_parts, known))
    return told <= _parts(other) and len(label[3]) == len(other[3])


def _parts(label: Label) -> set[tuple[str, str | None]]:
    handler, version, name, tags, zone = label
    named = {"handler": handler, "version": version, "name": name, "zone": zone}
    return {*named.items(), *(("tag", tag) for tag in tags)}
