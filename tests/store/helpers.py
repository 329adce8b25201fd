"""The store as the protocol has it, with no help from the library that users import."""

import hashlib
import http.client
import json
import os
import shutil
import subprocess
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest

from tallyhouse.config.profile import load_profile
from tallyhouse.errors import Unavailable, by_name
from tallyhouse.model.view import STORE_PORT
from tallyhouse.node.ports import free_block
from tallyhouse.wire import objects

ROOT = Path(__file__).parents[2]
WEED = shutil.which("weed", path=f"{ROOT}/build/seaweedfs/bin:{os.environ['PATH']}")
KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"}
PATIENCE_S = 60


class Caller:
    """It calls one node, for one job or one task."""

    def __init__(self, cluster, job=None, node=None, profile="client", **access):
        self.where = cluster.config(node or cluster.names[0]).listen(STORE_PORT)
        self.token = load_profile(profile if isinstance(profile, Path) else cluster.profile(profile)).token
        self.access = access or {"shard": job.info().shard, "job": job.id}

    def send(self, method, url, body=None, headers=None):
        parts = urlsplit(url)
        where = (parts.hostname, parts.port) if parts.netloc else self.where
        with closing(http.client.HTTPConnection(*where, timeout=PATIENCE_S)) as connection:
            with suppress(BrokenPipeError):  # it was refused before its end
                connection.request(method, f"{parts.path}?{parts.query}", body, headers or {})
            reply = connection.getresponse()
            return reply.status, reply.read()

    def call_once(self, path, **fields):
        body = msgspec.msgpack.encode(self.access | fields)
        status, reply = self.send("POST", path, body, {"Authorization": f"Bearer {self.token}"})
        if status != 200:
            failure = json.loads(reply)
            raise by_name(failure["error"])(failure["message"])
        return msgspec.msgpack.decode(reply)

    def call(self, path, **fields):
        end = time.monotonic() + PATIENCE_S
        while time.monotonic() < end:
            with suppress(Unavailable):
                return self.call_once(path, **fields)
            time.sleep(0.05)
        return self.call_once(path, **fields)

    def begin(self, data, is_shared=False):
        content = objects.Content(len(data), hashlib.sha256(data).digest(), is_shared)
        (target,) = self.call(objects.UPLOADS, contents=[content])
        return objects.Target(**target)

    def confirm(self, reference):
        self.call(objects.CONFIRMATIONS, references=[reference])

    def upload(self, data, is_shared=False):
        target = self.begin(data, is_shared)
        assert self.send("PUT", target.url, data, target.headers)[0] == 200
        self.confirm(target.reference)
        return target.reference

    def url_of(self, reference):
        return self.call(objects.DOWNLOADS, references=[reference])[0]

    def read(self, reference):
        """None if it is not there."""
        status, data = self.send("GET", self.url_of(reference))
        assert status in (200, 404), data
        return data if status == 200 else None


class S3:
    """SeaweedFS, on loopback."""

    def __init__(self, folder, first_port):
        self._folder, self._first_port, self._process = folder, first_port, None
        self.port = first_port + 3
        self.url = f"s3://values/in/here?endpoint=http://127.0.0.1:{self.port}&region=us-east-1"
        keys = dict(zip(("accessKey", "secretKey"), KEYS.values(), strict=True))
        identity = {"name": "node", "credentials": [keys], "actions": ["Admin", "Read", "Write", "List"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))

    def start(self):
        parts = enumerate(["master", "volume", "filer", "s3"], self._first_port)
        ports = [
            f"-{name}.port{kind}={port + more}"
            for port, name in parts
            for kind, more in [("", 0), (".grpc", 10)]
        ]
        options = [
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-s3",
            "-s3.port.iceberg=0",
        ]
        sizes = ["-volume.max=50", "-master.volumeSizeLimitMB=512"]
        files = [f"-dir={self._folder}", f"-s3.config={self._folder}/s3.json"]
        with (self._folder / "log").open("ab") as log:
            self._process = subprocess.Popen(
                [WEED, "server", *options, *ports, *sizes, *files], stdout=log, stderr=log
            )

    def kill(self):
        self._process.kill()
        self._process.wait()


@contextmanager
def s3_in(folder):
    if not WEED:
        pytest.skip("SeaweedFS is not installed: run `make build/seaweedfs/.built`")
    with closing(free_block()) as block:
        s3 = S3(folder, block.port)
        s3.start()
        try:
            yield s3
        finally:
            s3.kill()
