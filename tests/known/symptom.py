"""Each test in this folder shows an open bug, which the README's known issues describe.

A test gives `shows` the bug's own symptom, and then asserts what should happen. Only the symptom is an
expected failure. A fix makes the test fail as XPASS: move it to the other tests, and take its row out.
"""

import pytest


class Symptom(Exception):
    pass


def known(reason, strict=True):
    """Not `strict` is for a test that judges time, or shows its bug by chance."""
    return pytest.mark.xfail(raises=Symptom, strict=strict, reason=reason)


def shows(is_present):
    if is_present:
        raise Symptom
