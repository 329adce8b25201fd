import contextlib
import json
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec

from tallyhouse.values import to_json
from tallyhouse.web.bodies import BODY_ITEMS, BODY_NESTS
from tallyhouse.web.exchange import BODY_BYTES
from tests.fuzz.mutate import FLOATS, ODD, SCALE, TEXTS, altered, damaged, seeded
from tests.fuzz.parsers import AGGREGATES, SAMPLES
from tests.web.api import ANY_STATE, JOB, NO_BODY, ROUNDS, Api

SPEC = {"handler": "nobody", "aggregate": {"type": "sum"}, "fanout": 2, "deadline": 0.02}
JSON_ODD = [*ODD, 10**30, "\ud800", *to_json(SAMPLES), *to_json(FLOATS)]


def instance(rng, schema, named):
    """Something that fits the schema, and is often what the job needs."""
    if "$ref" in schema:
        return instance(rng, named[schema["$ref"].rpartition("/")[2]], named)
    if "anyOf" in schema:
        return instance(rng, rng.choice(schema["anyOf"]), named)
    if "enum" in schema:
        return rng.choice(schema["enum"])
    match schema.get("type"):
        case "object" if schema.get("title") == "JobSpec":
            optional = instance(rng, schema | {"title": "", "required": []}, named)
            return SPEC | {"aggregate": msgspec.to_builtins(rng.choice(AGGREGATES))} | optional
        case "object":
            fields, required = schema.get("properties", {}), schema.get("required", [])
            chosen = [name for name in fields if name in required or rng.random() < 1 / len(fields)]
            return {name: instance(rng, fields[name], named) for name in chosen}
        case "array":
            return [instance(rng, schema["items"], named) for _ in range(rng.randrange(3))]
        case "integer":
            return rng.choice([schema.get("minimum", 0), 1, 2, 3, schema.get("maximum", 2**64)])
        case "number":
            return rng.choice([0, 0.01, 0.02, 0.5, 1])
        case "null" | "boolean" as kind:
            return None if kind == "null" else rng.random() < 0.5
    return rng.choice(["a", "b", *TEXTS] if "type" in schema else to_json(SAMPLES))


def test_requests_made_from_the_description_get_replies_that_fit_it(victim):
    api, rng, statuses = Api(victim.cluster), seeded(), Counter()
    named = api.described["components"]["schemas"]
    operations = [
        (m.upper(), path, op) for path, ops in api.described["paths"].items() for m, op in ops.items()
    ]
    weights = [8 if "requestBody" in operation else 1 for *_, operation in operations]
    for method, path, operation in rng.choices(operations, weights, k=600 * SCALE):
        wanted = [
            p
            for p in operation["parameters"]
            if p["in"] == "path" or (p["in"] == "query" and rng.random() < 0.2)
        ]
        arguments = {p["name"]: instance(rng, p["schema"], named) for p in wanted}
        arguments |= {"job": rng.choice("abc")} if "job" in arguments and rng.random() < 0.9 else {}
        arguments |= {"wait": 0.01} if "wait" in arguments else {}
        if arguments and rng.random() < 0.1:
            name = rng.choice([name for name in arguments if name != "wait"] or ["id"])
            arguments[name] = rng.choice(ODD)
        body = NO_BODY
        if path.endswith("/blobs"):
            body = rng.randbytes(rng.randrange(100))
        elif "requestBody" in operation:
            body = instance(rng, operation["requestBody"]["content"]["application/json"]["schema"], named)
            if (dice := rng.random()) < 0.5:
                body = altered(rng, body, JSON_ODD) if dice < 0.4 else damaged(rng, json.dumps(body).encode())
        status, answer = api.send(method, path, body, ANY_STATE, **arguments)
        statuses[status] += 1
        if status == 200 and path.endswith("events"):
            answer.close()
    print(statuses)
    assert min(statuses[200], statuses[400]) > 100


def test_raw_bytes_are_refused_and_never_echoed(victim):
    api, rng = Api(victim.cluster), seeded()
    api("PUT", JOB, {"spec": SPEC}, job="j")
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {api.token}\r\n"
    seeds = [
        f"GET /v1/jobs/j/rounds?after=0&limit=2 {head}\r\n" * 3,
        f"GET http://x:1/v1/live?tags=a {head}Connection: upgrade\r\nUpgrade: websocket\r\n\r\nrest",
        f"GET /v1/jobs/j/events {head}Last-Event-ID: 2-0\r\n\r\n",
        f"HEAD /healthz {head}\r\nCONNECT x:1 {head}\r\nOPTIONS * {head}\r\n",
        f'POST /v1/jobs/j/rounds {head}Content-Length: 11\r\nExpect: 100-continue\r\n\r\n{{"input":1}}',
        f"POST /v1/jobs/j/rounds {head}Transfer-Encoding: chunked\r\n\r\n"
        '5;a=b\r\n{"inp\r\n6\r\nut":1}\r\n0\r\nA: b\r\n\r\n',
        f"PATCH /v1/jobs/j {head}Content-Encoding: gzip\r\nContent-Length: 2\r\n\r\n{{}}",
    ]

    def send(pieces):
        with socket.create_connection(api.where, 0.1) as peer, contextlib.suppress(OSError):
            for piece in pieces:
                peer.sendall(piece)
            return peer.recv(1 << 16)
        return b""

    cases = [damaged(rng, rng.choice(seeds).encode()) for _ in range(1500 * SCALE)]
    cuts = [rng.randrange(len(case) + 1) for case in cases]
    with ThreadPoolExecutor(16) as pool:
        replies = list(pool.map(send, [(case[:at], case[at:]) for case, at in zip(cases, cuts, strict=True)]))
    statuses = Counter(reply[9:12] for reply in replies)
    print(statuses)
    assert b"500" not in statuses and min(statuses[b"200"], statuses[b"400"], statuses[b"401"]) > 10
    assert not any(api.token[-20:].encode() in reply for reply in replies)


def test_the_costliest_bodies_hold_up_no_round(victim):
    api = Api(victim.cluster)
    api("PUT", JOB, {"spec": SPEC}, job="j")
    room = BODY_BYTES - 100
    inputs = [b"[" + (each + b",") * (room // (len(each) + 1)) + b"0]" for each in (b"[]", b'{"":0}', b"0")]
    inputs += [b"[" + b'"ab",' * (BODY_ITEMS - 1) + b"0]"]
    inputs += [b"{" + b",".join(b'"%d":0' % (n * 7919 % 10**6) for n in range(BODY_NESTS - 9)) + b"}"]
    inputs += [b"[" * 99_999 + b"]" * 99_999, b"9" * room, b'"' + b"\\u0000" * (room // 6) + b'"']
    with ThreadPoolExecutor(len(inputs)) as pool:
        replies = pool.map(lambda each: api.send("POST", ROUNDS, b'{"input":%b}' % each, job="j"), inputs)
        assert [status for status, _ in replies] == [413] * 5 + [400, 400, 200]
