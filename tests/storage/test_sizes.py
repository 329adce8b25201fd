"""Each job's bytes are kept as rows come and go, and agree with a count of the file and with its size."""

import math
from contextlib import closing
from random import Random

import pytest

from tallyhouse.storage import history_file
from tallyhouse.storage.history import History, Record
from tallyhouse.wire.history import Records
from tests.storage.test_packs import key, some_records


def forget(history):
    history._use(lambda file: file.state.sizes.start_again())


def settled_sizes(history, now):
    while history.write(now):
        pass
    assert history.is_counted
    return history.sizes


@pytest.mark.parametrize("seed", range(12))
def test_the_running_count_equals_a_fresh_one(tmp_path, monkeypatch, seed):
    """Some files are counted afresh while they are written, as one of an earlier release is."""
    monkeypatch.setattr(history_file, "COUNTED_ROWS", 50)
    random, added = Random(seed), []
    with closing(History(tmp_path / "shard")) as history:
        for now in range(40):
            added += (new := some_records(random, len(added), now))
            if random.random() < 0.2:
                large = random.randbytes(40_000)
                new.append(Record(len(added) + 1, key(3, b"p", random.randrange(3)), large, now + 9))
                added.append(new[-1])
            history.add(added[-120:] if random.random() < 0.1 else new)
            if random.random() < 0.7:
                history.write(now)
            if random.random() < 0.1:
                history.close()
            if seed % 2 and now == 25:
                forget(history)
        running = settled_sizes(history, 40)
        forget(history)
        assert running and settled_sizes(history, 40) == running


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("body_bytes", [100, 400, 3000, 50_000])
def test_the_count_is_near_what_the_disk_holds(tmp_path, body_bytes, is_packed):
    seqs = range(1, min(10_000, 8_000_000 // body_bytes))
    keys, body = [key(1, b"s", seq) for seq in seqs], bytes(body_bytes)
    single = [Record(seq, each, body, 1e9 + seq) for seq, each in zip(seqs, keys, strict=True)]
    with closing(History(tmp_path / "shard")) as history:
        history.add([Records(1, keys, [body] * len(keys), math.inf)] if is_packed else single)
        counted = settled_sizes(history, 0)[1]
    assert 0.7 < counted / sum(path.stat().st_size for path in (tmp_path / "shard").iterdir()) < 1.1
