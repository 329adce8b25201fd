"""A gateway's graces wait for the first caller that is still queued, and for no earlier time."""

import select
import socket
import ssl
from contextlib import ExitStack
from math import inf

import pytest

from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.transport import sockets


@pytest.fixture
def port():
    """Its sockets, and a function that connects a caller who says nothing."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    listener = sockets.listen_tcp(("127.0.0.1", 0), shared=False)
    served = sockets.Sockets(listener, lambda: tls, Numbers(16), lambda *_: None, lambda _: None)
    served._is_abandoned = lambda sock: False  # which goes by the kernel's clock
    with ExitStack() as stack:
        stack.callback(served.close_all)

        def call():
            stack.enter_context(socket.create_connection(listener.getsockname()))
            assert select.select([listener], [], [], 10)[0]

        yield served, call


def test_a_queue_that_never_empties_is_only_as_old_as_its_first_caller(port, monkeypatch):
    served, call = port
    served.poll(10.0)
    for turn in range(1, 6):
        call()
        monkeypatch.setattr(sockets, "HANDSHAKES", turn - 1)  # so each waits for one poll
        monkeypatch.setattr(sockets, "HANDSHAKE_BUDGET_S", (10, 10))
        served.poll(now := 10 + turn / 10)
        assert served.busy and served.queued_since(now, 0.0) == pytest.approx(now - 0.1)
        assert served.queued_since(now, 1.8) == pytest.approx(10.0)


def test_a_silent_handshake_is_awaited_only_for_the_time_given(port, monkeypatch):
    served, call = port
    monkeypatch.setattr(sockets, "HANDSHAKE_BUDGET_S", (10, 10))
    served.poll(10.0)
    call()
    served.poll(10.1)
    assert served.queued_since(10.3, 0.25) == served.queued_since(10.4, 1.8) == 10.0
    assert served.queued_since(10.4, 0.25) == served.queued_since(12.0, 1.8) == inf


def test_a_read_leaves_handshakes_for_later_and_their_callers_count_as_queued(port):
    served, call = port
    served.read(10.0)
    call()
    served.read(10.1)
    served.shake_hands(until=-inf)
    assert served.has_handshakes and served.queued_since(10.1, 0.0) == 10.0
    served.shake_hands(until=inf)
    assert not served.has_handshakes and served.queued_since(10.1, 1.8) == 10.0
