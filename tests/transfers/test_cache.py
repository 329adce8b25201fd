import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tallyhouse.transfers.cache import Cache, Held
from tallyhouse.wire.objects import Reference
from tests.transfers.rig import digest, noise, reference_to


def get(cache, data, fetched, scope="job"):
    def fill(held):
        fetched.append(data)
        held.write([data])

    return cache.get(scope, Reference.unpack(reference_to(data)), fill, lambda: None)


def used(folder):
    return sum(path.stat().st_size for path in (folder / "objects").iterdir())


def test_it_stays_in_its_bound_and_keeps_what_is_held(cache):
    processes, fetched = [Cache(cache, 10_000) for _ in range(3)], []
    held = get(processes[0], b"held" * 250, fetched)
    for n in range(100):
        get(processes[n % 3], noise(n, 1000), fetched)
        get(processes[n % 3], b"often" * 200, fetched)
        assert used(cache) <= 10_000
    assert held.path.read_bytes() == b"held" * 250 and len(fetched) == 102


def test_a_machine_fetches_once_for_each_job(cache):
    fetched, together = [], threading.Barrier(8)

    def read(n):
        own = Cache(cache)
        together.wait()
        return get(own, noise(1, 3_000_000), fetched, scope=f"job {n % 2}").path.read_bytes()

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(read, range(8))) == {noise(1, 3_000_000)}
    assert len(fetched) == 2


def test_a_spooled_file_has_its_hash_though_its_array_was_changing(cache, monkeypatch):
    array, write = bytearray(1000), Held.write

    def changing(chunks):
        for chunk in chunks:
            array[0] += 1
            yield chunk

    monkeypatch.setattr(Held, "write", lambda held, chunks: write(held, changing(chunks)))
    reference = Cache(cache).spool([memoryview(array)])
    assert reference.sha256.hex() == digest(Cache(cache).spooled(reference).path.read_bytes())
    assert Cache(cache).spool([]).sha256.hex() == digest(b"")


def test_a_changed_file_is_fetched_again(cache):
    own, fetched = Cache(cache), []
    path = get(own, b"right", fetched).path
    path.chmod(0o600)
    path.write_bytes(b"wrong")
    os.utime(path, (1, 1))
    assert get(own, b"right", fetched).path.read_bytes() == b"right" and len(fetched) == 2


def test_a_failed_download_and_a_dead_workers_spool_leave_nothing(cache):
    def fail(held):
        held.write([b"half"])
        raise ConnectionError

    first = Cache(cache)
    kept, _ = first.spooled(first.spool([b"in use"])), first.spool([b"abandoned"])
    for path in (cache / "spool").iterdir():
        os.utime(path, (1, 1))
    with pytest.raises(ConnectionError):
        Cache(cache).get("job", Reference.unpack(reference_to(b"whole")), fail, lambda: None)
    assert list((cache / "spool").iterdir()) == [kept.path] and not used(cache)
