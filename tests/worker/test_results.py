"""What it costs to turn a handler's error into a result."""

import tracemalloc

from tallyhouse.worker.results import of_exception
from tests.worker.misbehaving import HUGE


def test_a_huge_message_is_cut_before_it_is_copied():
    """Copies hold the GIL, so ten such errors made other tasks miss a deadline of a second."""
    of_exception(ValueError("so that imports and patterns are loaded"))
    tracemalloc.start()
    try:
        text = of_exception(ValueError(HUGE))[2].decode()
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert text.startswith("ValueError: xxx") and text.endswith("... (10,000,000 characters)")
    assert peak_bytes < len(HUGE) / 10
