"""A client's thread ends while a greenlet of another thread waits for that."""

import subprocess
import sys

import pytest

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import sys
from tallyhouse.client.background import Background
sys.setswitchinterval(1e-6)
for _ in range(200):
    Background().stop()
"""


@pytest.mark.slow
def test_every_close_returns():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, timeout=100)
