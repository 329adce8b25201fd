"""A save that is being uploaded keeps its place among its seat's others."""

import msgspec
import pytest

from tallyhouse.transfers.store import StoreDown
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import Splitter
from tallyhouse.worker.confirmations import Answer, Confirmation
from tallyhouse.worker.notebook import Notebook

TICKET = b"t" * wire.TICKET_BYTES


def deliver(notes):
    """The states that are sent now, each of which is confirmed."""
    frames = Splitter(1 << 20).feed(notes.take_frames(0, 0.0))
    sent = [
        msgspec.msgpack.decode(blob, type=wire.Note)
        for *_, data in frames
        for blob in msgspec.msgpack.decode(data)[1]
    ]
    notes.confirm([wire.Noted(note.serial) for note in sent], 0.0)
    return [note.save for note in sent]


@pytest.mark.parametrize("is_later_confirmed", [False, True])
def test_a_slow_upload_never_replaces_a_later_save(is_later_confirmed):
    notes, first = Notebook(), Confirmation()
    serial = notes.expect(TICKET, first)
    notes.save(TICKET, b"later", 0.0)
    sent = deliver(notes) if is_later_confirmed else []
    notes.end_upload(TICKET, serial, b"earlier", 0.0)
    assert sent + deliver(notes) == [b"later"] and first.result(0) is None and not notes


def test_a_seat_has_a_save_owed_until_its_last_upload_has_ended():
    notes, first, second = Notebook(), Confirmation(), Confirmation()
    serials = notes.expect(TICKET, first), notes.expect(TICKET, second)
    assert not deliver(notes) and notes.has_save(TICKET)
    notes.end_upload(TICKET, serials[0], b"first", 0.0)
    assert (
        deliver(notes) == [b"first"]
        and first.result(0) is None
        and not second.done()
        and notes.has_save(TICKET)
    )
    notes.end_upload(TICKET, serials[1], Answer("it is down", is_outage=True), 0.0)
    assert isinstance(second.exception(0), StoreDown) and not notes and notes.refusals == ["it is down"]
