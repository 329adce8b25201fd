"""What an operator can see of relays."""

import urllib.error
import urllib.request

from tests.relay.test_processes import path, relay  # noqa: F401
from tests.web.api import until

# ruff: noqa: F811


def health(relay):
    try:
        return urllib.request.urlopen(f"http://{relay._ports.address}/healthz", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


def test_a_relay_with_no_link_fails_its_health_check(cluster, relay):
    assert health(relay) == 200
    for name in cluster.names:
        cluster.kill(name)
    until(lambda: health(relay) == 503)
    assert relay.metric("linked") == 0
