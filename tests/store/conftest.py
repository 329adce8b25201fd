import time

import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.store.bucket import Bucket
from tests.store.helpers import KEYS, PATIENCE_S, s3_in


@pytest.fixture
def s3(tmp_path_factory, monkeypatch):
    """Its URL names the endpoint, and the keys are given, so nothing looks for a cloud."""
    for name, value in KEYS.items():
        monkeypatch.setenv(name, value)
    with s3_in(tmp_path_factory.mktemp("s3")) as server:
        bucket, end = Bucket(server.url, "ready"), time.monotonic() + PATIENCE_S
        while True:
            try:
                bucket.write("ready", [b"yes"])
                break
            except Unavailable:
                assert time.monotonic() < end
                time.sleep(0.1)
        yield server
