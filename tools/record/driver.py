"""What every load shares: logged calls, a follower for each job, and the audit through each node."""

import asyncio
import json
import logging
import ssl
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from time import monotonic as now

import msgspec
import payloads
from events import log, uid
from workers import is_whole

import tallyhouse as th
from tallyhouse.model.job import JobInfo
from tallyhouse.web import tags

ERRORS = (th.TallyhouseError, TimeoutError)
UNREAD = "unread"
SEAT_STATES = ["fresh", "owed", "silent", "failed", "unoffered"]
FIELDS = [*SEAT_STATES, "key", "status", "closed_by", "fanout", "floor", "quorum", "late", "waiting"]
FIELDS += ["unknown", "started", "elapsed", "deadline", "skipped", "version", "cancelled", "panel"]


class Handle:
    """A job, with an id `j` that no later job of its name shares."""

    def __init__(self, j, job, conduct, head=None):
        """A following job's inputs are those of the `head` of its chain."""
        self.j, self.job, self.conduct, self.head = j, job, conduct, head or self

    def order(self, i, **more):
        return payloads.order(self.head.j, i, **self.head.conduct | more)

    def through(self, job):
        return Handle(self.j, job, self.conduct, self.head)

    async def call(self, op, work, **fields):
        """Gives the call's result, or its error."""
        t0 = now()
        try:
            got = await work
        except ERRORS as error:
            log(
                "call",
                op=op,
                j=self.j,
                t0=t0,
                r=None,
                err=type(error).__name__,
                msg=str(error)[:250],
                **fields,
            )
            return error
        log("call", op=op, j=self.j, t0=t0, r=getattr(got, "round", None), err=None, **fields)
        return got

    async def do(self, op):
        return await self.call(op, getattr(self.job, op)())

    async def update(self, **new):
        return await self.call("update", self.job.update(**new), new=new)

    async def cancel(self, keys=None, running=False):
        return await self.call("cancel", self.job.cancel(keys, running=running), keys=keys, running=running)

    async def submit(self, i, key=None, conduct=None, **options):
        """Gives the round's number, or None."""
        work = self.job.submit(self.order(i, **conduct or {}), key=key, meta={"m": str(i)}, **options)
        return getattr(await self.call("submit", work, i=i, key=key, **options), "round", None)

    async def enqueue(self, keys, **conduct):
        work = self.job.enqueue((key, self.order(key, **conduct)) for key in keys)
        return await self.call("enqueue", work, keys=keys)

    async def map(self, keys, **options):
        taken, got = [], []

        def source():
            for key in keys:
                taken.append(key)
                yield key, self.order(key)

        async def read():
            async for seal in self.job.map(source(), **options):
                got.append([seal.key, seal.round])
                self.saw(seal, "map")

        await self.call("map", read(), taken=taken, got=got, **options)

    def saw(self, seal, by):
        log("got", j=self.j, r=seal.round, digest=seal.digest[:16], by=by)

    async def answer(self, r):
        seal = await self.call("answer", self.job.seal(r, timeout=None, ordered=False), round=r)
        if not isinstance(seal, Exception):
            self.saw(seal, "settled")

    async def follow(self):
        async for seal in self.job.seals():
            self.saw(seal, "follow")

    async def contents(self, seal):
        """Its value and, for some, its input and seats, with every stored part fetched."""
        more, spec, kind = {}, self.job.spec, self.conduct.get("kind", "sum")
        is_sample = seal.round < 60 or seal.round % 25 == 0 or "seats" in self.conduct or "stored" in self.j
        if is_sample and not seal.cancelled and not (seal.source and seal.source.withheld):
            if spec.keep_inputs:
                given = await seal.input()
                more["asked"] = await is_whole(given, None) and given["i"]
            if spec.keep_values:
                more["seats"] = [seat | {"value": None} for seat in await seal.seats()]
        value = seal.unchecked_value
        if value is not None and payloads.has_stored_results(self.conduct):
            if seal.status == "short":  # it cannot be loaded
                return more | {"value": UNREAD}
            more["stored"], value = seal.fresh + seal.late, await seal.load()
        return more | {"value": payloads.brief(kind, value)}

    async def describe(self, seal, rows):
        try:
            more = await self.contents(seal)
        except th.Damaged as error:
            more = {"value": UNREAD, "damaged": str(error)}
        more |= {field: getattr(seal.record, field) for field in FIELDS}
        source = seal.source
        more["source"] = source and [source.round, source.status, source.digest[:16]]
        more["withheld"] = source and source.withheld
        with suppress(th.ShortRound):
            more["usable"] = seal.value is not None
        end = seal.sealed_at - time.time() + now()
        log("seal", j=self.j, r=seal.round, digest=seal.digest[:16], rows=rows, end=end, **more)

    async def audit(self, by="any"):
        """Reads the whole history. Through one node alone, it logs only a hash."""
        seals = [seal async for seal in self.job.seals(follow=False)]
        lists = await self.job.contributors([seal.round for seal in seals])
        if by == "any":
            for seal, rows in zip(seals, lists, strict=True):
                await self.describe(seal, rows)
        read = [(seal.digest, payloads.mark(seal.record.result or b"")) for seal in seals]
        whole, info = payloads.mark(repr((read, lists)).encode()), msgspec.to_builtins(await self.job.info())
        log("audit", j=self.j, by=by, read=len(seals), whole=whole, info=info)


class Driver:
    def __init__(self, client, home, until, profile=None):
        self.client, self.home, self.until = client, Path(home), until
        self.profile = profile or str(self.home / "driver.toml")
        self.settings = tomllib.loads(Path(self.profile).read_text())
        self.nodes, self.handles, self.tasks, self.pinned = list(self.settings["nodes"]), [], [], {}
        self.tls = None
        if self.settings.get("tls"):
            self.tls = ssl.create_default_context(cadata=self.settings["ca"])
            self.tls.check_hostname = False

    @property
    def on(self):
        return now() < self.until

    def count(self, spare=0):
        """1, 2, 3 and on, until `spare` seconds before the load's end."""
        n = 0
        while now() < self.until - spare:
            yield (n := n + 1)

    def go(self, work):
        async def guarded():
            try:
                await work
            except Exception as error:
                logging.exception("driver")
                log("trouble", what="a driver raised", text=repr(error))

        self.tasks.append(asyncio.create_task(guarded(), name=work.__qualname__))

    async def job(self, name, conduct=None, standing=False, audited=True, source=None, **spec):
        """Creates a job. `conduct` goes into each of its inputs."""
        handle = Handle(f"{name}#{uid() % 65536:x}", None, conduct or {})
        if source:
            head, spec["source"] = source.head, source.job.name
            handle = Handle(payloads.follower_id(name, head.j), None, head.conduct["then"][name], head)
        kind, size = handle.conduct.get("kind", "sum"), handle.conduct.get("size", 0)
        spec = {
            "handler": "steady",
            "aggregate": payloads.aggregate(kind, size),
            "deadline": 8,
            "quorum": 1,
        } | spec
        spec |= {"input": handle.order(0)} if standing else {}
        job = handle.job = await patiently(lambda: self.client.job(name, **spec))
        terms = {"conduct": handle.conduct, "standing": standing, "source": source and source.j}
        log("job", j=handle.j, name=name, id=job.id, spec=job.spec, **terms)
        if audited:
            self.handles.append(handle)
            self.go(handle.call("follow", handle.follow()))
        return handle

    async def pins(self, handle):
        """The job through each node alone."""
        name = handle.job.name
        return [handle.through(await patiently(lambda c=c: c.job(name))) for c in self.pinned.values()]

    async def dial(self, node, method, path, data=b"", headers=""):
        host, port = self.settings["nodes"][node].split(":")
        reader, writer = await asyncio.open_connection(host, int(port) + 1, ssl=self.tls)
        headers += f"Host: x\r\nAuthorization: Bearer {self.settings['token']}\r\nContent-Length: {len(data)}"
        writer.write(f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode() + data)
        return reader, writer

    async def http(self, node, method, path, body=None, timeout=2, tag=None):
        """Gives the status, which is 503 if there was no reply, and the body."""
        data, writer = b"" if body is None else json.dumps(body).encode(), None
        try:
            async with asyncio.timeout(timeout):
                reader, writer = await self.dial(
                    node, method, path, data, f"If-Match: {tag}\r\n" if tag else ""
                )
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                size = int(head.split("content-length:")[1].split()[0]) if "content-length:" in head else 0
                text = await reader.readexactly(size)
                return int(head.split()[1]), json.loads(text) if text and "healthz" not in path else None
        except (OSError, asyncio.IncompleteReadError):
            return 503, None
        finally:
            if writer:
                writer.transport.abort()

    async def overwrite(self, node, method, job, path, body, timeout):
        """Whether it was confirmed. It names the job's state, so that a late copy undoes nothing."""
        status, info = await self.http(node, "GET", f"/v1/jobs/{job}", None, timeout)
        if status != 200:
            return False
        tag = tags.of(msgspec.convert(info, JobInfo))
        return (await self.http(node, method, f"/v1/jobs/{job}{path}", body, timeout, tag))[0] == 200

    async def note_stalls(self):
        while self.on:
            t0 = now()
            await asyncio.sleep(0.02)
            if now() - t0 > 0.25:
                log("stall", t0=t0)

    async def finish(self):
        await asyncio.sleep(max(0, self.until - now()) + 3)
        for handle in list(self.handles):
            if isinstance(await handle.do("close"), th.Conflict):  # it is paused, and has a queue
                await handle.cancel()
                await handle.do("close")
        _, pending = await asyncio.wait(self.tasks, timeout=90)
        if pending:
            infos = [await handle.job.info() for handle in self.handles]
            stuck = [repr(info) for info in infos if info.sealed < info.submitted]
            log("trouble", what="hang", text=f"{[task.get_name() for task in pending][:5]} {stuck}")
        await asyncio.sleep(3)  # for the last outcomes and spends
        for handle in self.handles:
            await handle.audit()
        for node in self.nodes:
            async with th.aio.connect(self.profile, node=node) as client:
                for handle in self.handles:
                    await handle.through(await client.job(handle.job.name)).audit(node)


async def patiently(call):
    while True:
        try:
            return await call()
        except (TimeoutError, th.Overloaded, th.Unavailable):
            await asyncio.sleep(0.2)


def expect(what, got, wanted, **context):
    """For what only the caller knows the right answer to. The checker compares them."""
    log("expect", what=what, got=got, wanted=wanted, **context)


async def drive(load, home, until):
    driver = Driver(await th.aio.connect(f"{home}/driver.toml"), home, until)
    for node in driver.nodes:
        driver.pinned[node] = await patiently(
            lambda n=node: th.aio.connect(driver.profile, node=n, timeout=3)
        )
    driver.go(driver.note_stalls())
    await load(driver)
    await driver.finish()
