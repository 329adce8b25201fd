from contextlib import nullcontext
from types import SimpleNamespace

import msgspec

from tallyhouse.errors import Unavailable
from tallyhouse.transfers import store
from tallyhouse.wire.objects import Access
from tests.known.symptom import known, shows


@known("a call for the store asks one node at a time, and cannot tell a frozen one from a slow store")
def test_one_frozen_node_holds_up_a_call_for_the_store_by_under_a_second(monkeypatch):
    waits = []

    def request(host, method, path, headers, body, patience_s):
        if not waits:
            waits.append(patience_s)
            raise Unavailable("it is frozen")
        return nullcontext(SimpleNamespace(status=200, read=lambda _: msgspec.msgpack.encode([])))

    monkeypatch.setattr(store, "request", request)
    nodes = store.Nodes("c", "t", None, lambda: ["127.0.0.1:7400", "127.0.0.1:7500"])
    store.Store(nodes, Access(), patience_s=2).check()
    shows(sum(waits) >= 1)
