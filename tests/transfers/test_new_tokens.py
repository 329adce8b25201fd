"""A task that began before its worker's token was replaced goes on using the store."""

from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode

from tallyhouse.config.profile import Profile
from tallyhouse.errors import Unauthorized
from tallyhouse.transfers.store import Nodes, StoreDown
from tallyhouse.wire.worker import TICKET_BYTES
from tallyhouse.worker import stored

NODES = {"a": "127.0.0.1:7000"}


def credentials(token):
    return encode(stored.Credentials(Profile(cluster="c", token=token, nodes=NODES), NODES, b"identity"))


def test_a_refusal_is_an_outage_until_the_worker_has_its_new_token(monkeypatch):
    def call(nodes, *_):
        if nodes._token == "old":
            raise Unauthorized("the token has been revoked")
        return None, []

    monkeypatch.setattr(Nodes, "call", call)
    monkeypatch.setattr(stored, "PATIENCE_S", 0)
    host = SimpleNamespace(credentials=credentials("old"))
    store = stored.blobs_of(host, bytes(TICKET_BYTES)).store
    with pytest.raises(StoreDown, match="revoked"):
        store.check()
    host.credentials = credentials("new")
    store.check()
