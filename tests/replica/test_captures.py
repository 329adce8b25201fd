"""The pages in which a replica sends its jobs' changes."""

import asyncio
from types import SimpleNamespace

import pytest

from tallyhouse.errors import NotFound
from tallyhouse.replica.history import captures
from tallyhouse.rounds.replicated.changes import NewRound, changes_in
from tallyhouse.rounds.replicated.entry import Open
from tallyhouse.wire.backup import JobPage
from tests.rounds.test_changes import apply, with_backlog

STATE = JobPage(shard=1, jobs=[], format=0, clock=0, keep_names=0, index=0, last=0, done=True)


def captures_of(machine):
    async def get(keys, must_exist):
        return [next(each.body for each in machine.records if each.key == key) for key in keys]

    return captures.Captures(SimpleNamespace(machine=machine), SimpleNamespace(get=get), "a")


async def read(kept, job, since=None):
    """Each page is asked for twice, as after a lost reply."""
    pages = [await kept.begin(since, iter([[job]]), lambda: STATE)]
    while not pages[-1].done:
        pages.append(await kept.page(pages[0].capture, len(pages)))
        assert await kept.page(pages[0].capture, len(pages) - 1) == pages[-1]
    changes = [each for page in pages for each in changes_in(page.changes)]
    return pages, [each.input for each in changes if isinstance(each, NewRound)]


def test_every_input_comes_once_in_bounded_pages_though_one_is_on_the_shelf(monkeypatch):
    async def main():
        kept = captures_of(machine)
        pages, sent = await read(kept, job)
        assert sent == inputs and max(len(page.changes) for page in pages) < 3000
        assert [page.starts_afresh for page in pages].count(True) == 1 and pages[0].starts_afresh
        apply(machine, opens=[Open(1, machine.clock, 8)], shelved=[1 << 32 | 2])
        later, sent = await read(kept, job, pages[0].capture)
        assert sent == [None] and not later[0].starts_afresh
        await read(kept, job, later[0].capture)
        with pytest.raises(NotFound):
            await read(kept, job, pages[0].capture)

    monkeypatch.setattr(captures, "PAGE_BYTES", 2000)
    machine, job = with_backlog(monkeypatch, 100, 50)
    inputs = [each.input for each in job.queue]
    apply(machine, opens=[Open(1, machine.clock, 8)], shelved=[1 << 32 | 1])
    asyncio.run(main())
