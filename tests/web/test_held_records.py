"""Under TLS, a request on a kept connection may be held within its first record."""

import socket
import ssl
import time

import pytest

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.node.local import LocalCluster
from tests.web.api import JOB, Api
from tests.web.test_held_requests import request_of

pytestmark = pytest.mark.slow


class Kept:
    """A TLS connection whose records are sent by hand."""

    def __init__(self, sock, context):
        self.socket, self._in, self._out = sock, ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._in, self._out, server_hostname=sock.getpeername()[0])
        self._until(self._tls.do_handshake)

    def _until(self, step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                self.socket.sendall(self._out.read())
                assert self._in.write(self.socket.recv(1 << 16)), "it was closed"

    def encrypted(self, request):
        self._tls.write(request.replace(b"Connection: close\r\n", b""))
        return self._out.read()

    def status(self):
        reply = b""
        while not reply.endswith(b"}"):
            reply += self._until(lambda: self._tls.read(1 << 16))
        return int(reply.split()[1])


def test_it_undoes_no_later_one_and_an_idle_connections_next_request_is_obeyed():
    with LocalCluster(tls=True, shards=1, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        api, job = Api(cluster), client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)

        def pause_around_a_resume(sent):
            with socket.create_connection(api.where, 20) as sock:
                kept = Kept(sock, load_profile(cluster.profile()).tls())
                sock.sendall(kept.encrypted(request_of(api, "GET", JOB, {}, "j")))
                kept.status()
                record = kept.encrypted(request_of(api, "PATCH", JOB, {"state": "paused"}, "j"))
                sock.sendall(record[:sent])
                time.sleep(1.5)
                job.resume()
                sock.sendall(record[sent:])
                return kept.status(), job.info().state

        assert pause_around_a_resume(3) == pause_around_a_resume(-1) == (503, "running")
        tries = (pause_around_a_resume(0) for _ in range(5))  # a stall on a crowded machine also gives a 503
        assert (200, "paused") in tries
