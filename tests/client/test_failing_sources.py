"""An error in `map`'s inputs costs none of the inputs before it."""

import asyncio

import pytest

import tallyhouse as th

pytestmark = pytest.mark.slow

KEYS = [str(n) for n in range(10)]


def rows(then):
    yield from ((key, 0) for key in KEYS)
    if then is OSError:
        raise OSError("the cursor is lost")
    yield "no pair"
    pytest.fail("it was read past a bad input")


async def async_rows(then):
    for row in rows(then):
        yield row


@pytest.fixture
def job(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.05, 1), 1, slots=16)
    return crew.job(th.Sum(), fanout=1, deadline=20)


@pytest.mark.parametrize("error", [OSError, th.Invalid])
def test_a_sync_map_gives_the_earlier_seals_first(job, error, caplog):
    given = []
    with pytest.raises(error):
        for seal in job.map(rows(error)):
            given.append((seal.key, seal.value))
    assert given == [(key, 1) for key in KEYS]
    assert f"will raise {error.__name__}" in caplog.text


@pytest.mark.parametrize("error", [OSError, th.Invalid])
@pytest.mark.parametrize("source", [rows, async_rows])
def test_an_async_map_gives_the_earlier_seals_first(shared, job, source, error):
    given = []

    async def drive():
        async with asyncio.timeout(40), th.aio.connect(shared.profile()) as client:
            async for seal in (await client.job(job.name)).map(source(error)):
                given.append((seal.key, seal.value))

    with pytest.raises(error):
        asyncio.run(drive())
    assert given == [(key, 1) for key in KEYS]
