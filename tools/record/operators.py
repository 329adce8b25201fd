"""The command line under faults: tokens, `submit`, exports and backups. Also the reader of a restore."""

import asyncio
import json
import random
import sys
from asyncio.subprocess import PIPE
from time import monotonic as now

from driver import ERRORS, Handle, expect, patiently
from events import log
from workers import make_worker

import tallyhouse as th


async def command(d, *words, connects=True):
    """Gives the exit status and the output."""
    words = [*map(str, words), *["--profile", d.profile] * connects]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "tallyhouse", *words, stdout=PIPE, stderr=PIPE
    )
    t0, (out, err) = now(), await process.communicate()
    log("command", words=words[:2], t0=t0, status=process.returncode, err=err.decode()[-400:])
    return process.returncode, out.decode()


async def outcome_of(work):
    try:
        await work
    except ERRORS as error:
        return type(error).__name__
    return "done"


async def one_token(d, h, name):
    """Issues a token, uses it to serve and to submit, revokes it, and tries both again."""
    path = d.home / f"{name}.toml"
    if (await command(d, "token", "issue", "admin", "--id", name, "--out", path))[0]:
        return
    serving = asyncio.create_task(outcome_of(make_worker(str(path), name, 0, "guest", "", "").serve()))
    async with await patiently(lambda: th.aio.connect(str(path), timeout=5)) as client:
        job = await patiently(lambda: client.job("guarded"))
        await h.through(job).submit(name, name)
        if await outcome_of(job.update(weight=random.uniform(1, 9))) == "done":
            events = await patiently(lambda: d.client.audit(job="guarded"))
            expect("X18 audit", name, [event.token for event in events])
        if not (await command(d, "token", "revoke", name))[0]:
            await asyncio.sleep(1)
            log("revoked", fleet=name, j=h.j, r=await h.submit(f"{name} after"))
            for call in job.info, lambda: job.submit(h.order("revoked")):
                expect("X3 a revoked token", await outcome_of(call()), ["Unauthorized", "TimeoutError"])
            await asyncio.sleep(1)
    serving.cancel()


async def operators(d):
    guarded = await d.job("guarded", handler="guest", fanout=1, deadline=1)
    filed = await d.job("filed", fanout=3, keep_values=True, keep_inputs=True)

    async def tokens():
        for n in d.count(15):
            await one_token(d, guarded, f"token{n}")
            await asyncio.sleep(4)

    async def files():
        inputs, export = d.home / "inputs.jsonl", d.home / "export.jsonl"
        for n in d.count(20):
            keys = [f"f{n * 40 + m}" for m in range(50)]
            inputs.write_text("".join(json.dumps({"id": key, "x": filed.order(key)}) + "\n" for key in keys))
            status, out = await command(d, "submit", "filed", inputs, "--key=id", "--input=x", "--json")
            seals = [json.loads(line) for line in out.splitlines()]
            for seal in seals:
                log("got", j=filed.j, r=seal["round"], digest=seal["digest"][:16], by="submit")
            expect(
                "F3 the file's order",
                [seal["key"] for seal in seals],
                [keys[: len(seals)] if status else keys],
            )
            status, out = await command(d, "job", "export", "filed")
            if out and not status:
                export.write_text(out)
                expect("F8 verify", (await command(d, "verify", export, connects=False))[0], [0])
            await asyncio.sleep(6)

    async def backups():
        taken = d.home / "next.thb"
        for _ in d.count(45):
            await asyncio.sleep(random.uniform(15, 30))
            t0 = now()
            if not (await command(d, "backup", taken, "--rate=100"))[0]:
                expect(
                    "O6 backup --check",
                    (await command(d, "backup", taken, "--check", connects=False))[0],
                    [0],
                )
                taken.replace(d.home / "backup.thb")
                log("backup", t0=t0)
            taken.unlink(missing_ok=True)

    for work in tokens(), files(), backups():
        d.go(work)


async def read_restored(profile, jobs):
    """Runs each restored job to its end and audits it. `jobs` has the `j` and conduct of each job's id."""

    async def finish(info):
        j, conduct = jobs[str(info.id)]
        h = Handle(j, await client.job(info.name), conduct)
        await h.update(budget=None, rate=None)
        await h.do("resume")
        if h.job.spec.source:
            await asyncio.sleep(3)  # until its source, which may be periodic, is closed
        await h.do("close")
        try:
            await asyncio.wait_for(h.follow(), 60)
        except TimeoutError:
            log("trouble", what="O8 a restored job did not finish", text=repr(await h.job.info()))
        await h.audit()

    async with th.aio.connect(profile) as client:
        infos = [info for info in await client.jobs() if str(info.id) in jobs]
        await asyncio.gather(*map(finish, infos))
