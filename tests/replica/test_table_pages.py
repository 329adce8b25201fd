"""However small its pages, a table has each round once, with all its spend and its `meta`."""

import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.errors import NotLeader
from tallyhouse.model.notes import SeatSpend
from tallyhouse.replica.history import tables
from tallyhouse.rounds.replicated import beside, records
from tallyhouse.wire.calls import ReadTable
from tallyhouse.wire.mesh import SeatNote
from tallyhouse.wire.worker import Note
from tests.rounds.bench import spec_of

ROUNDS = 400


class Stored:
    """Stands for an archive, and for the reads of one job."""

    def __init__(self):
        self.rows = {}
        self.own = SimpleNamespace(
            id=1, spec=spec_of(), sealed=ROUNDS, opened=ROUNDS, trimmed=0, spent={"usd": 1}
        )

    async def job(self, *_):
        return self.own

    async def names(self, workers):
        return {}

    async def get_first(self, keys, max_bytes, must_exist):
        return [self.rows.get(key) for key in keys[: max_bytes // 10]]

    async def scan(self, start, end, limit, max_bytes):
        return sorted(row for row in self.rows.items() if start <= row[0] < end)[: min(limit, 20)]


@pytest.mark.parametrize("page_bytes", [30, 700, 10**6])
def test_pages_add_up(monkeypatch, page_bytes):
    monkeypatch.setattr(tables, "PAGE_BYTES", page_bytes)
    monkeypatch.setattr(tables, "MERGED_BYTES", 2 * page_bytes)
    stored, random, spent = Stored(), Random(1), Counter()
    kept = [n for n in range(1, ROUNDS + 1) if not (n < 9 or 100 < n < 290)]
    stored.rows |= {records.seal_key(1, n): encode(n) for n in kept}
    stored.rows |= {records.meta_key(1, n): encode({"n": str(n)}) for n in kept[::3]}
    for serial in range(1, 60):
        stored.own.spec = spec_of(fanout=random.choice([3, 100]))
        spending, charges = beside.Spending(stored.own), [(serial, n, 0, 1) for n in random.sample(kept, 9)]
        spending.add(SeatNote(0, 0, 0, 7, Note(serial, charges={"usd": charges})), 0)
        stored.rows |= spending.records()
        spent.update(number for _, number, _, _ in charges)

    async def read():
        after, rows = 0, []
        while after < ROUNDS:
            page = await tables.Tables(stored, stored, lambda: False).page(
                ReadTable(job=1, after=after, until=ROUNDS)
            )
            last, numbers, _, _, metas, spend = [*decode(page), [], [], [], [], []][:6]
            parts = [SeatSpend(*part) for some in spend for part in some]
            assert last > after
            after = last
            rows += [(n, n in metas, sum(p.amounts["usd"] for p in parts if p.round == n)) for n in numbers]
        return rows

    assert asyncio.run(read()) == [(n, n in kept[::3], spent[n]) for n in kept]


@pytest.mark.parametrize("seen", [{"trimmed": 1}, {"spent": {"usd": 2}}, {"spent": {"tokens": 0}}])
def test_a_follower_gives_no_page_older_than_what_its_caller_has_seen(seen):
    stored = Stored()
    with pytest.raises(NotLeader):
        asyncio.run(
            tables.Tables(stored, stored, lambda: False).page(ReadTable(job=1, after=0, until=1, **seen))
        )
