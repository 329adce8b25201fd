"""A history that packs its records answers as one that does not, and damage to a pack is only a gap."""

import math
from contextlib import closing
from random import Random

import pytest

from tallyhouse.storage import history_packs
from tallyhouse.storage.history import History, Record
from tallyhouse.wire.history import DROP, Copy, ListKeys, Lookup, Records


def key(job, kind, number):
    return job.to_bytes(4) + kind + number.to_bytes(4)


def run_of(first, count, size=100, expires=math.inf):
    seqs = range(first, first + count)
    return [Record(seq, key(1, b"s", seq), (b"<%d>" % seq).ljust(size), expires) for seq in seqs]


def count_of(history, table):
    return history._use(lambda file: file._run(f"SELECT count(*) FROM {table}"))[0][0]


def some_records(random, seq, now):
    job, kind = random.randint(1, 2), random.choice([b"s", b"k"])
    if random.random() < 0.1:
        prefix = key(job, kind, random.randrange(600))[: random.choice([4, 5, 8, 9])]
        return [Record(seq + 1, DROP + prefix, b"", now + random.choice([0, 3]))]
    numbers = random.choices(range(random.choice([600, 1 << 20])), k=random.choice([1, 2, 5, 40, 70]))
    size, expires = random.choice([0, 10, 2000]), now + random.choice([2, 20, math.inf])
    return [
        Record(at, key(job, kind, n), random.randbytes(size), expires)
        for at, n in enumerate(numbers, seq + 1)
    ]


def answers(folder, seed):
    random, added, replies, most_packs = Random(seed), [], [], 0
    with closing(History(folder)) as history:
        for now in range(40):
            added += (new := some_records(random, len(added), now))
            if len(new) > 1 and random.random() < 0.5:
                new = [Records(new[0].seq, [e.key for e in new], [e.body for e in new], new[0].expires)]
            history.add(added[-120:] if random.random() < 0.1 else new)
            while random.random() < 0.5 and history.write(now):
                while history.write(now):
                    pass
            if random.random() < 0.1:
                history.close()
            picked, start = random.choices(added, k=20), random.randint(1, len(added))
            calls = Lookup([each.key for each in picked], 1 << 20), ListKeys(picked[0].key, DROP, 50)
            replies += map(history.answer, (*calls, Copy(((start, start + random.randint(1, 400)),))))
            replies.append(history.copy_call(((start, start + 3),)))
            most_packs = max(most_packs, count_of(history, "packs"))
        assert not history.damage and not history.gaps()
    return replies, most_packs


@pytest.mark.parametrize("seed", range(8))
def test_packs_change_no_answer_through_replacements_drops_expiry_and_replays(tmp_path, monkeypatch, seed):
    packed, packs = answers(tmp_path / "packed", seed)
    monkeypatch.setattr(history_packs, "LEAST_RECORDS", 1000)
    assert packs and answers(tmp_path / "plain", seed) == (packed, 0)


@pytest.mark.parametrize("size", [20, 4000])
def test_a_damaged_pack_is_a_gap_that_a_peer_can_fill(tmp_path, size):
    records = run_of(1, 96, size)
    with closing(History(tmp_path / "a")) as history, closing(History(tmp_path / "b")) as peer:
        for each in history, peer:
            each.add(records)
            each.flush()
        history.close()
        for path in (tmp_path / "a").iterdir():
            path.write_bytes(path.read_bytes().replace(b"<40>", b"<41>"))
        lookup = Lookup([record.key for record in records], 1 << 20)
        assert len(history.answer(lookup).rows) == 64 and history.gaps() == ((33, 65),)
        history.absorb(peer.answer(history.copy_call(history.gaps())))
        assert history.answer(lookup) == peer.answer(lookup)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_packs_go_whole_and_leave_nothing_on_disk(tmp_path, is_dropped):
    with closing(History(tmp_path / "a")) as history:
        expires = math.inf if is_dropped else 5.0
        history.add(run_of(1, 320, 100, expires) + run_of(321, 64, 16 << 10, expires))
        history.flush()
        assert (count_of(history, "packs"), count_of(history, "records")) == (12, 0)
        assert list((tmp_path / "a").glob("bodies-*"))
        history.add([Record(385, DROP + key(1, b"s", 0)[:4], b"", 5.0)] * is_dropped)
        while history.write(1000.0):
            pass
        assert [count_of(history, table) for table in ("packs", "packed", "records", "apart")] == [0] * 4
        assert not list((tmp_path / "a").glob("bodies-*"))
        assert not is_dropped or not any(b"<7>" in path.read_bytes() for path in (tmp_path / "a").iterdir())
