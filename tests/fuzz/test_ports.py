"""The binary ports. A node's token is trusted, so with one only frames that are no messages are sent."""

import contextlib
import os
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

import tallyhouse as th
from tallyhouse import limits, values
from tallyhouse.config.profile import load_profile
from tallyhouse.model.job import JobSpec
from tallyhouse.model.view import FRONT_PORT, HTTP_PORT, REPLICA_PORT, WORKER_PORT
from tallyhouse.wire import api, calls
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, Splitter, frame
from tallyhouse.wire.transport import link
from tallyhouse.wire.transport.preamble import preamble
from tests.fuzz.mutate import FLOATS, NUMBERS, ODD, SCALE, altered, damaged, seeded
from tests.fuzz.parsers import AGGREGATES, SAMPLES, hello, row
from tests.worker.scripted import pack

pytestmark = [pytest.mark.slow, pytest.mark.timed]

BINARY_ODD = [*ODD, b"", b"\xc1", bytes(100), msgspec.msgpack.Ext(1, b"x")]
PATIENT = """
from tallyhouse.wire.transport import link
link.GREET_S = 600
from tallyhouse.gateway.presence import connections
connections.HELLO_S = 600
"""


def connect(sock, victim, offset):
    """An offset from REPLICA_PORT up stands for a group at that port."""
    sock.connect(victim.cluster.config("a").listen(min(offset, REPLICA_PORT)))
    if offset >= REPLICA_PORT:
        sock.sendall(preamble(offset - REPLICA_PORT))


class Peer(contextlib.closing):
    def __init__(self, victim, offset, wait_s=10):
        self.socket = socket.socket()
        self.socket.settimeout(10)
        connect(self.socket, victim, offset)
        self.socket.settimeout(wait_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._splitter = Splitter(limits.LINK_FRAME_BYTES)
        super().__init__(self)

    def close(self):
        self.socket.close()

    def ask(self, data, *kinds):
        """The first frame of one of those kinds after sending that, or None if the node hangs up."""
        with contextlib.suppress(ConnectionError):
            self.socket.sendall(data)
            while data := self.socket.recv(1 << 16):
                for found in self._splitter.feed(data):
                    if found[0] in kinds:
                        return found
        return None


def plain(message):
    return msgspec.msgpack.decode(pack(message))


def token(victim, role):
    return load_profile(victim.cluster.profile(role)).token


def test_damaged_greetings_and_frames_harm_no_port(victim):
    rng, node_token = seeded(), victim.cluster.config("a").node_token
    client, worker = token(victim, "reader"), token(victim, "worker")
    cases = []
    for _ in range(1500 * SCALE):
        offset = rng.choice([FRONT_PORT, WORKER_PORT, REPLICA_PORT, REPLICA_PORT + 1])
        greeting = link.Greeting(token=client, to="a", group=max(0, offset - REPLICA_PORT))
        kind, greeting = (wire.HELLO, hello(worker)) if offset == WORKER_PORT else (link.GREET, greeting)
        junk = frame(
            rng.randrange(42), rng.choice([rng.randbytes(32), pack(rng.choice(ODD)), b"\x91" * 9999])
        )
        if (dice := rng.random()) < 0.3:
            first = damaged(rng, frame(kind, pack(greeting)))
        elif dice < 0.7:
            first = frame(kind, pack(altered(rng, plain(greeting), BINARY_ODD)))
        else:
            first = frame(
                kind, pack(plain(greeting) | ({"token": node_token} if offset >= REPLICA_PORT else {}))
            )
        cases.append((offset, first, junk))

    def send(case):
        offset, first, junk = case
        with Peer(victim, offset, 0.05) as peer, contextlib.suppress(TimeoutError):
            if peer.ask(first, link.READY, wire.WELCOME):
                with contextlib.suppress(TimeoutError):
                    peer.ask(junk)
                return offset
        return None

    with ThreadPoolExecutor(16) as pool:
        admitted = Counter(pool.map(send, cases))
    assert len(admitted) == 5 and min(admitted.values()) > 20


def client_calls(rng, job):
    """Good calls, none of which touches the honest job."""
    spec = JobSpec(handler="nobody", aggregate=rng.choice(AGGREGATES), fanout=2, deadline=0.02, every=1)
    name, data = f"n{rng.randrange(30)}", values.encode(rng.choice(SAMPLES))
    setting = rng.choice(list(plain(spec).items()))
    mine = {"job": job.id, "client": rng.randbytes(4), "serial": 1}
    forwarded = [
        calls.Submit(
            job=job.id, input=data, request=rng.randbytes(8), key=rng.choice([None, str(rng.random())])
        ),
        calls.Submit(job=job.id, input=data, request=b"r", after=1),
        calls.ChangeJob(**mine, input=data, state="running", start_in=0.0),
        *[calls.ChangeJob(**mine, spec={setting[0]: altered(rng, setting[1], BINARY_ODD)})] * 3,
        calls.ChangeJob(**mine, start_at=1.0),
        calls.ReadClock(),
        calls.DescribeJob(job=job.id),
        calls.ReadSeals(job=job.id, after=0, limit=4),
        calls.ReadDetail(job=job.id, round=1, values=True),
        calls.ReadPage(job=job.id, round=1, page=0),
    ]
    return [
        *(api.Forward(shard=1, call=call, local=rng.random() < 0.5) for call in forwarded),
        *[api.OpenJob(name=name, spec=spec, input=data, start_in=0.5)] * 4,
        api.DeleteJob(name=name, job=job.id + rng.randrange(1, 200)),
        api.CountLive(handler="h", version="v", tags=("t",), detail=True),
        *(api.AllJobs(), api.DescribeCluster(), api.ListTokens()),
    ]


def test_odd_calls_get_an_answer_or_a_clear_error(victim):
    rng, errors = seeded(), Counter()
    job = victim.client.job("j", handler="nobody", aggregate=th.Sum(), fanout=2, deadline=0.02, every=0.02)
    with Peer(victim, FRONT_PORT, 40) as peer:
        assert peer.ask(frame(link.GREET, pack(link.Greeting(token=token(victim, "client")))), link.READY)
        for serial in range(2000 * SCALE):
            call = plain(rng.choice(client_calls(rng, job)))
            call = altered(rng, call, BINARY_ODD) if rng.random() < 0.8 else call
            inner = call.get("call") if isinstance(call, dict) else None
            if isinstance(inner, dict) and inner.get("job") == victim.honest.id:
                continue
            if inner and call.get("shard") != 1 and rng.random() < 0.97:
                continue  # the front waits a while for an unknown shard's leader
            if isinstance(inner, dict) and (inner.get("state") == "closed" or inner.get("wait")):
                inner |= {"state": "paused"} if "state" in inner else {"after": 0}
            kind, _, reply = peer.ask(frame(link.CALL, pack([serial, call])), link.REPLY, link.FAIL)
            error = msgspec.msgpack.decode(reply)[1] if kind == link.FAIL else None
            assert error != "TallyhouseError", call
            errors[error] += 1
    print(errors)
    assert min(errors[None], errors["Invalid"]) > 200


def test_odd_results_on_real_seats_are_counted_or_refused(victim):
    rng, told = seeded(), Counter()
    settings = {"handler": "h", "fanout": 1, "deadline": 0.05, "late": "carry", "keep_values": True}
    jobs = [victim.client.job(f"j{n}", aggregate=each, **settings) for n, each in enumerate(AGGREGATES)]
    words = [values.split(each)[1] for each in (*NUMBERS, *FLOATS)]
    for _ in range(25 * SCALE):
        greeting = altered(rng, plain(hello()), BINARY_ODD) if rng.random() < 0.3 else plain(hello())
        greeting = greeting if isinstance(greeting, dict) else {}
        greeting |= {"token": token(victim, "worker"), "handlers": [("h", None)]}
        with Peer(victim, WORKER_PORT, 0.3) as peer, contextlib.suppress(TimeoutError):
            if not peer.ask(frame(wire.HELLO, pack(greeting)), wire.WELCOME):
                continue
            for done, job in enumerate(rng.sample(jobs, 6)):
                peer.socket.sendall(frame(wire.BEAT, b"", done))
                job.submit(0)
                if not (task := peer.ask(b"", wire.TASKS)):
                    break
                ticket, blobs = task[2][:22], [values.encode(each) for each in rng.choices(SAMPLES, k=4)]
                blobs = [rng.choice([blob, damaged(rng, blob)]) for blob in blobs]
                kinds = rng.choices([values.FLOAT, values.INT, wire.HELD, wire.RELEASED], k=rng.randrange(3))
                data = frame(
                    wire.NUMBERS,
                    b"".join(row(k, ticket, rng.choice(words)) for k in kinds),
                    rng.choice([0, 65_535]),
                )
                kinds = rng.choices([values.BLOB, wire.ERROR, wire.ABSTAINED], [4, 1, 1], k=4)
                data += frame(wire.VALUES, pack([b"".join(row(k, ticket) for k in kinds), blobs]), done + 1)
                if not peer.ask(damaged(rng, data) if rng.random() < 0.1 else data, wire.OUTCOMES):
                    break
                told[job.name] += 1
    print(told)
    assert len(told) == len(jobs)
    for seal in (seal for job in jobs for seal in job.seals(follow=False)):
        str(seal.explain()), seal.unchecked_value, seal.contributors(), seal.values()


def test_a_crowd_of_slow_and_oversize_strangers_is_cut_off(victim):
    unfinished = HEADER.pack(limits.HELLO_BYTES, link.GREET, 0) + bytes(limits.HELLO_BYTES - 1)
    binary = [b"", b"\1", unfinished, HEADER.pack(2**32 - 1, link.GREET, 0)]
    http = [b"", b"GET / HTTP/1.1\r\n" + (b"A: " + b"a" * 4000 + b"\r\n") * 40, b"GET /" + b"a" * 99_999]
    with contextlib.ExitStack() as stack:
        peers = []
        for offset in FRONT_PORT, HTTP_PORT, WORKER_PORT, REPLICA_PORT + 1:
            for data in (http if offset == HTTP_PORT else binary) * 250:
                peers.append(stack.enter_context(Peer(victim, offset, 15)))
                with contextlib.suppress(ConnectionError):
                    peers[-1].socket.sendall(data)
        for peer in peers:
            with contextlib.suppress(ConnectionError):
                while peer.socket.recv(1 << 16):
                    pass


@pytest.fixture
def patient_nodes(tmp_path, monkeypatch):
    """Nodes that start after this never tire of waiting for a greeting, so only the limit cuts one off."""
    (tmp_path / "sitecustomize.py").write_text(PATIENT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


def test_strangers_past_the_limit_push_out_the_oldest(patient_nodes, victim):
    for offset in FRONT_PORT, WORKER_PORT, REPLICA_PORT + 1:
        with contextlib.ExitStack() as stack:
            crowd = [stack.enter_context(socket.socket()) for _ in range(limits.STRANGERS)]
            oldest = stack.enter_context(Peer(victim, offset))
            for number, stranger in enumerate(crowd, 1):
                connect(stranger, victim, offset)
                time.sleep(0.02 * (number % 256 == 0))  # a full accept queue would cost a second
            assert b"too many connections" in oldest.ask(b"", link.CLOSE, wire.REJECT)[2]
