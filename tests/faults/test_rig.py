"""The rig's audit passes a true record, and catches each fault that is planted in a copy of it."""

import msgspec

from tests.promises import history
from tests.promises.test_checker import first


def receipt(lines):
    return first(lines, "outcome", lambda *told: told[5] == "counted")


def seal(lines, nth=0):
    return [line[3] for line in lines if line[0] == "seal" and line[3]["listed"]][nth]


def last_copy(lines):
    return first(lines[::-1], "copy")


PLANTS = [
    ("gap or repeat", lambda lines: lines.remove(first(lines, "read"))),
    ("gap or repeat", lambda lines: lines.append(first(lines, "read"))),
    ("gap or repeat", lambda lines: first(lines[::-1], "kept")[3].pop()),
    ("seals differ", lambda lines: first(lines, "read").__setitem__(5, "other")),
    ("seals differ", lambda lines: last_copy(lines).__setitem__(5, "other")),
    ("seals differ", lambda lines: last_copy(lines).__setitem__(6, "other")),
    ("wrong result", lambda lines: seal(lines).update(value=-1)),
    ("counted twice", lambda lines: seal(lines, 1)["listed"].append(seal(lines)["listed"][0])),
    ("receipt not kept", lambda lines: receipt(lines).__setitem__(7, 0)),
    ("refused but counted", lambda lines: receipt(lines).__setitem__(6, "refused")),
    ("wrong status", lambda lines: seal(lines).update(quorum=0)),
]


def test_a_true_record_passes_and_every_planted_fault_is_caught(rig):
    encoded = msgspec.json.encode(rig.audit())
    for rule, change in PLANTS:
        change(planted := msgspec.json.decode(encoded))
        assert rule in "\n".join(history.broken(planted))
