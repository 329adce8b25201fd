"""An HTTP client that checks every reply against the description that the node serves."""

import http.client
import json
import socket
import time
from urllib.parse import quote, urlencode

from jsonschema import Draft202012Validator

from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import HTTP_PORT

JOB = "/v1/jobs/{job}"
ROUNDS = JOB + "/rounds"
ROUND = ROUNDS + "/{round}"
NO_BODY = object()
ANY_STATE = {"If-Match": "*"}


def overwrites(method, url, body):
    """Any other request must work with no If-Match."""
    replaces = isinstance(body, str | bytes) and '"replace": true' in str(body)
    return method in ("PATCH", "DELETE") or url.partition("?")[0].endswith(("/cancel", "/trim")) or replaces


class Api:
    def __init__(self, cluster, role="client", node="a", where=None):
        profile = load_profile(cluster.profile(role))
        self.token, self._tls = profile.token, profile.tls()
        self.where = where or cluster.config(node).listen(HTTP_PORT)
        self.described = json.load(self.open("GET", "/openapi.json"))
        self.answered = set()  # operations that have given a 200
        self.tag = None  # the ETag of the last 200

    def open(self, method, url, body=None, headers=None):
        if self._tls:
            connection = http.client.HTTPSConnection(*self.where, timeout=20, context=self._tls)
        else:
            connection = http.client.HTTPConnection(*self.where, timeout=20)
        usual = {"Authorization": f"Bearer {self.token}", "Connection": "close"}
        usual |= ANY_STATE if overwrites(method, url, body) else {}
        sent = {name: text for name, text in (usual | (headers or {})).items() if text is not None}
        connection.request(method, url, body, sent)
        return connection.getresponse()

    def send(self, method, path, body=NO_BODY, headers=None, **arguments):
        """The status and the body. Arguments that the path does not name go in the query."""
        named = {k: quote(str(arguments.pop(k)), safe="") for k in list(arguments) if f"{{{k}}}" in path}
        url = f"{path.format(**named)}?{urlencode(arguments, doseq=True)}"
        data = None if body is NO_BODY else body if isinstance(body, bytes) else json.dumps(body).encode()
        reply = self.open(method, url, data, headers)
        operation = self.described["paths"][path][method.lower()]
        assert str(reply.status) in operation["responses"], (method, url, reply.status, reply.read())
        ((media, content),) = operation["responses"][str(reply.status)]["content"].items()
        assert reply.headers.get_content_type() == media
        if reply.status == 200:
            self.answered.add(operation["operationId"])
            self.tag = reply.headers["ETag"]
            assert not self.tag or "ETag" in operation["responses"]["200"]["headers"]
        if media == "text/event-stream":
            return 200, reply
        answer = json.load(reply) if media == "application/json" else reply.read().decode()
        schema = content["schema"] | {"components": _closed(self.described["components"])}
        Draft202012Validator(schema).validate(answer)
        return reply.status, answer

    def __call__(self, method, path, body=NO_BODY, expect=200, **arguments):
        """Like a user, it tries again on a 503."""
        for _ in range(50):
            status, answer = self.send(method, path, body, **arguments)
            if status != 503 or expect == 503:
                break
            time.sleep(0.1)
        assert status == expect, answer
        return answer

    def dial(self, head):
        """A bare connection on which an authorised request has begun."""
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(20)
        connection.connect(self.where)
        line, _, rest = head.partition("\r\n")
        connection.sendall(f"{line}\r\nHost: x\r\nAuthorization: Bearer {self.token}\r\n{rest}".encode())
        return connection


def _closed(components):
    """A reply may hold no field that the description leaves out."""
    return {"schemas": {n: {"additionalProperties": False} | s for n, s in components["schemas"].items()}}


def events(reply):
    """Each as (name, id, data). A keep-alive is (None, None, None)."""
    fields = {}
    for line in reply:
        if line == b"\n":
            yield fields.get("event"), fields.get("id"), json.loads(fields.get("data", "null"))
            fields = {}
        else:
            name, _, value = line.decode().rstrip("\n").partition(": ")
            fields[name] = value


def until(check, seconds=20):
    ends = time.monotonic() + seconds
    while not (found := check()):
        assert time.monotonic() < ends, "it never came to be"
        time.sleep(0.05)
    return found
