"""Who is refused as disks fill, how growth is measured, and which rounds an age takes."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tallyhouse.cli.units import parse_bytes, parse_seconds
from tallyhouse.front.disk_usage import TeamSizes
from tallyhouse.limits import MIB
from tallyhouse.model.job import DAY
from tallyhouse.model.seal import encoded
from tallyhouse.model.view import View
from tallyhouse.replica.history import ages
from tallyhouse.replica.history.disks import Disks
from tallyhouse.replica.history.growth import Growth
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.rewind import make_backlog
from tallyhouse.wire.calls import TrimJob
from tallyhouse.wire.history import Record
from tests.rounds.bench import Bench

VIEW = View(0, {}, [list("abc")] * 3)
GIB = 1024 * MIB


def refusal(held_bytes, free_bytes, view=VIEW, spooled_bytes=0, following=None):
    """`free_bytes` are those of a, which leads, b and c."""
    archive = SimpleNamespace(sizes={1: held_bytes}, is_backed_up=False)
    disks = Disks("a", archive)
    archive.free_bytes, disks._free = free_bytes[0], lambda: dict(zip("abc", free_bytes, strict=False))
    job = SimpleNamespace(id=1, name="j", spec=SimpleNamespace(team="rl"), following=following)
    job.spool = SimpleNamespace(size_bytes=spooled_bytes)
    return disks.refusal(list("abc")) or disks.share_refusal(job, view)


@pytest.mark.parametrize(("held", "needed"), [(MIB, 257 * MIB), (GIB, 512 * MIB), (400 * GIB, 40.25 * GIB)])
def test_a_job_must_leave_room_in_proportion_to_its_history(held, needed):
    assert not refusal(held, [needed] * 3)
    assert "left for smaller jobs" in refusal(held, [needed - 1] * 3)
    assert not refusal(0, [needed - 1] * 3)


def test_what_only_running_can_free_stops_no_round():
    assert refusal(GIB, [300 * MIB] * 3) and not refusal(GIB, [300 * MIB] * 3, spooled_bytes=GIB - MIB)
    full = replace(VIEW, team_max_bytes=MIB, full_teams=["rl"])
    assert refusal(0, [GIB] * 3, full) and not refusal(0, [GIB] * 3, full, following=object())


def test_only_a_majority_of_disks_stops_a_job():
    assert not refusal(GIB, [300 * MIB, GIB, GIB]) and not refusal(GIB, [GIB, 0, GIB])
    assert not refusal(GIB, [GIB, 300 * MIB]) and "node c" in refusal(GIB, [GIB, 300 * MIB, 400 * MIB])


def test_only_a_full_team_is_refused_and_only_while_there_is_a_limit():
    limited = replace(VIEW, team_max_bytes=GIB)
    assert "team 'rl' has filled" in refusal(0, [GIB] * 3, replace(limited, full_teams=["rl"]))
    assert not refusal(0, [GIB] * 3, replace(limited, full_teams=["", "other"]))
    assert not refusal(0, [GIB] * 3, replace(VIEW, full_teams=["rl"]))


def test_a_teams_bytes_add_up_over_shards_and_an_unheard_shard_frees_nobody():
    def survey(*by_shard):
        member = SimpleNamespace(role="leader", term=1)
        heard = {shard: sizes for shard, sizes in enumerate(by_shard, 1) if sizes is not None}
        return {(n, "a"): SimpleNamespace(member=member, team_bytes=sizes) for n, sizes in heard.items()}

    view, sizes = replace(VIEW, team_max_bytes=10), TeamSizes()
    assert sizes.full_teams(view, survey({"x": 6, "y": 9}, {"x": 4})) == ["x"]
    assert sizes.full_teams(view, survey({"x": 6}, None)) == ["x"]
    assert TeamSizes().full_teams(replace(view, full_teams=["x"]), survey({"x": 6}, None)) == ["x"]
    assert sizes.full_teams(replace(view, full_teams=["x"]), survey({"x": 5}, None)) == []


def test_growth_is_over_the_last_day_and_starts_again_after_a_copy():
    growth = Growth()
    growth.note({}, 0.0)
    assert growth.per_day(1) is None
    for hour in range(1, 73):
        growth.note({1: 10 * hour + 90 * min(hour, 40)}, 3600.0 * hour)
    assert (growth.per_day(1), growth.per_day(2)) == (240, 0)
    growth.note(None, 3 * DAY + 1)
    growth.note({1: 10**9}, 3 * DAY + 2)
    assert growth.per_day(1) is None


def test_an_age_goes_by_the_rounds_that_ran_and_passes_over_expired_ones(shard):
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    job, like = bench.command(TrimJob(job=1, last=1)), bench.seals[0]
    job.sealed, expired, cancelled = 60, range(2, 12), range(25, 45)
    seals = [
        replace(like, round=n, started=0.0 if n in cancelled else n, cancelled=n in cancelled)
        for n in range(12, 61)
    ]
    stored = [Record(seq, records.seal_key(1, s.round), encoded(s), 1.0) for seq, s in enumerate(seals, 1)]
    archive = shard.start("a", stored)

    async def search():
        return [
            await ages.last_started_before(archive, job, time) for time in (expired[3], 12.5, 20, 40, 50, 99)
        ]

    assert asyncio.run(search()) == [1, 12, 19, 24, 49, 60]


def test_an_age_stops_before_a_round_that_a_restore_started_again(shard):
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    job, like = bench.command(TrimJob(job=1, last=1)), bench.seals[0]
    job.sealed, job.early, again = 2, bytearray([0, 1, 0, 1, 1, 1, 1]), {3: 100, 5: 110, 10: 120}
    make_backlog(job)
    job.sealed, job.early = 10, bytearray()
    seals = [replace(like, round=n, started=again.get(n, n)) for n in range(2, 11)]
    stored = [Record(seq, records.seal_key(1, s.round), encoded(s), 1.0) for seq, s in enumerate(seals, 1)]
    archive = shard.start("a", stored)

    async def search():
        return [await ages.last_started_before(archive, job, time) for time in (1, 50, 105, 115, 125)]

    assert asyncio.run(search()) == [1, 2, 4, 9, 10]


def test_units():
    assert list(map(parse_seconds, ["7d", "1.5h", "0s", "7", "-1d", "1e3s"])) == [
        7 * DAY,
        5400,
        0,
        *[None] * 3,
    ]
    assert list(map(parse_bytes, ["200G", "1.5 MiB", "2kb", "99"])) == [200 * GIB, 1.5 * MIB, 2048, 99]
    assert list(map(parse_bytes, ["", "G", "-1G", "1X", "1iB"])) == [None] * 5
