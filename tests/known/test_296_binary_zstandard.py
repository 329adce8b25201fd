import pytest
import zstandard

from tallyhouse.wire import worker as wire
from tests.known.symptom import known, shows
from tests.worker.test_sharing import isolated


@pytest.mark.slow
@known("a native writer that the worker opened is neither found nor refused")
def test_a_write_to_the_workers_binary_zstandard_file_is_kept_or_refused(gateway, profile, tmp_path):
    setup = f"import zstandard\nlog = zstandard.open('{tmp_path}/log', 'wb')"
    with isolated(profile, setup, "log.write(b'line')", last="worker.run()\nlog.close()") as process:
        gateway.accept()
        kind, _ = gateway.ask(1)
        process.terminate()
        assert process.wait(20) == 0
    with zstandard.open(tmp_path / "log") as log:
        shows(kind != wire.ERROR and log.read() != b"line")
