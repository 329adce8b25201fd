"""Two teams with the same names for jobs and handlers. Each rolls out versions and revokes their tokens."""

import asyncio
import random
import resource
import time
from contextlib import suppress

from driver import Driver, expect, patiently
from events import log, uid
from operators import command, outcome_of
from workers import make_worker

import tallyhouse as th


async def issue(d, role, team):
    """Gives a new token's id and profile."""
    while True:
        path = d.home / f"{(name := f'{team}{uid() % 65536:x}')}.toml"
        if not (await command(d, "token", "issue", role, "--team", team, "--id", name, "--out", path))[0]:
            return name, str(path)


async def roll_out(admin, d, team):
    """Each version has its own token and three workers, two behind relays. Only revoking stops them."""
    work, terms = {"w": [0, 0.3], "slow": 0.2}, {"handler": "teamed", "deadline": 5}
    every = await d.job("every", work, fanout=9, floor=0.1, version="*", **terms)
    carried = await d.job("carried", work, fanout=3, quorum=0.5, late="carry", late_share=16, **terms)
    waves = await d.job("waves", work | {"kind": "vote"}, fanout=3, wave=1, until=th.Lead(2), **terms)
    terms |= {"deadline": 1, "late": "carry", "late_window": 0.7}
    ticks = await d.job("ticks", work, True, fanout=3, quorum=0.5, every=0.3, **terms)

    async def lane(h):
        for _ in d.count(2):
            if r := await h.submit(uid()):
                await h.answer(r)

    for h in every, carried, waves, ticks:
        log("team", j=h.j, team=team)
    for h in [every, carried, waves] * 2:
        d.go(lane(h))
    old, serving = None, []
    for n in d.count(10):
        name, profile = await issue(admin, "worker", team)
        for m, relay in enumerate([*map(str, d.home.parent.glob("relay?.sock")), "", "", ""][:3]):
            worker = make_worker(profile, name, m, "teamed", relay, f"v{n}")
            serving.append(asyncio.create_task(outcome_of(worker.serve())))
        await asyncio.sleep(random.uniform(1, 5))
        log("revoking", fleet=old)
        if old and not (await command(admin, "token", "revoke", old))[0]:
            await asyncio.sleep(1)
            for _ in range(4):
                log("revoked", fleet=old, j=every.j, r=await every.submit(uid()))
                await asyncio.sleep(0.5)
        old = name
    return serving


async def fill_seats(hog, other):
    """One team books all periodic seats, with jobs that start tomorrow. The other must still get some."""

    def book(d, name, fanout, every):
        spec = {"handler": "nobody", "aggregate": th.Sum(), "deadline": 1, "start_at": time.time() + 86400}
        return patiently_if_silent(lambda: d.client.job(name, fanout=fanout, every=every, **spec))

    async def patiently_if_silent(call):
        while (got := await outcome_of(call())) == "TimeoutError":
            pass
        return got

    for fanout, every in (9200, 0.1), (200, 0.1), (200, 1):
        for n in range(60):
            if (got := await book(hog, f"hog-{fanout}-{every}-{n}", fanout, every)) != "done":
                break
        expect("J9 J10 past the periodic seats", got, ["Overloaded"])
    for n in other.count(5):
        expect("J10 a full team stays refused", await book(hog, f"more{n}", 200, 0.5), ["Overloaded"])
        expect("J1 the reserve of periodic seats", got := await book(other, f"few{n}", 200, 0.1), ["done"])
        seen = await patiently_if_silent(lambda n=n: hog.client.job(f"few{n}"))
        expect("X12 another team's job", seen, ["NotFound"])
        if got == "done":
            await patiently((await patiently(lambda n=n: other.client.job(f"few{n}"))).delete)
        await asyncio.sleep(1)


async def fill_connections(hog, other):
    """One team takes all of a node's HTTP connections. It must still answer the other, and its probes."""
    for _ in hog.count(20):
        node, held = random.choice(hog.nodes), []
        with suppress(OSError, asyncio.IncompleteReadError):
            while hog.on and len(held) < 5500:
                async with asyncio.timeout(3):
                    reader, writer = await hog.dial(node, "GET", "/v1/jobs/idle/events")
                    held.append(writer)
                    if b" 200 " not in await reader.readuntil(b"\r\n"):
                        break
        for path in "/healthz", "/v1/jobs/every":
            t0, (status, _) = time.monotonic(), await other.http(node, "GET", path)
            log("crowded", t0=t0, node=node, held=len(held), path=path, status=status)
        for writer in held:
            writer.transport.abort()
        await asyncio.sleep(15)


async def teams(admin):
    async def sign_in(team):
        _, profile = await issue(admin, "submitter", team)
        return Driver(await patiently(lambda: th.aio.connect(profile)), admin.home, admin.until, profile)

    async def live_out(d, team):
        serving = await roll_out(admin, d, team)
        await d.finish()
        for task in serving:
            task.cancel()

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    red, blue = await asyncio.gather(sign_in("red"), sign_in("blue"))
    await red.job("idle", audited=False, fanout=1)
    for work in (
        live_out(red, "red"),
        live_out(blue, "blue"),
        fill_seats(red, blue),
        fill_connections(red, blue),
    ):
        admin.go(work)
