import gzip

import pytest

from tallyhouse.wire import worker as wire
from tests.known.symptom import known, shows
from tests.worker.test_sharing import isolated


@pytest.mark.slow
@known("a buffer that only native code holds is neither found nor refused, if it was opened at import")
def test_a_write_to_the_workers_native_writer_is_kept_or_refused(gateway, profile, tmp_path):
    setup = f"""
import pyarrow as pa, pyarrow.csv
table = pa.table({{"a": [77]}})
log = pa.csv.CSVWriter(pa.output_stream("{tmp_path}/log.gz"), table.schema)
"""
    with isolated(profile, setup, "log.write(table) or 1", last="worker.run()\ndel log") as process:
        gateway.accept()
        kind, _ = gateway.ask(1)
        process.terminate()
        assert process.wait(20) == 0
    shows(kind != wire.ERROR and b"77" not in gzip.decompress((tmp_path / "log.gz").read_bytes()))
