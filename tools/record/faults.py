"""Each fault hits a minority of replicas, unless its name ends in `:most` or `:all`."""

import asyncio
import itertools
import os
import shutil
from contextlib import suppress
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import monotonic as now

import psutil
from disks import sh
from events import log

PLAIN = ["kill", "kill", "term", "reboot", "wipe", "old", "old", "damage", "kill_role", "pause", "pause_role"]
PLAIN += ["starve", "cut", "cut_in", "cut_out", "cut_link", "flap", "kill:most", "kill:all", "pause:most"]
PLAIN += ["cut_out:all", "kill_role:all", "pause_role:all"]
RELAY = ["relay_kill", "relay_term", "relay_pause", "relay_kill_child", "relay_take_over", "relay_cut"]
STORE = ["store_away", "store_away"]
DISK = ["power", "dead_disk", "eio_write", "eio_read", "full", "stall"]
DISK += ["power:most", "power:all", "power:all", "eio_write:all", "full:all", "stall:all"]


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


async def freeze(pids, span):
    send(pids, SIGSTOP)
    await asyncio.sleep(span)
    send(pids, SIGCONT)


class Faults:
    """A fault is a method that takes the nodes to hit and about how many seconds to last."""

    def __init__(self, stage, draw):
        self.stage, self.cluster, self.draw = stage, stage.cluster, draw

    async def run(self, until):
        o, draw, names = self.stage.options, self.draw, self.cluster.names
        usual = PLAIN + RELAY * o.relays + STORE * o.store
        usual += DISK * 3 if o.disks else ["replace"] * (o.nodes > o.replicas)
        kinds = o.faults.split(",") if o.faults else usual
        leaders = await self.stage.settled()
        while leaders and now() < until and kinds != ["none"]:
            order = list(dict.fromkeys([draw.choice(leaders * 4 + names), *draw.sample(names, len(names))]))
            faults = [await self.inflict(draw.choice(kinds), order)]
            while draw.random() < o.hasty and now() < until:
                await asyncio.sleep(draw.uniform(0.5, 4))
                faults.append(await self.inflict(draw.choice(kinds), order))
            leaders = await self.stage.settled()
            for fault in faults:
                log("fault", **fault)
            await asyncio.sleep(draw.choice([0.3, 1, 2, 4]))

    async def inflict(self, name, order):
        """On the first nodes of `order`, so that faults in haste spoil only one minority's disks."""
        draw, o, (kind, _, reach) = self.draw, self.stage.options, name.partition(":")
        few = o.replicas // 2
        counts = {"": draw.randint(1, few), "most": draw.randint(few + 1, len(order)), "all": len(order)}
        who, t0 = order[: counts[reach]], now()
        note = await getattr(self, kind)(who, o.longer + draw.choice([0.2, 0.5, 1, 1.6, 2.5, 4, 6.5]))
        return {"kind": kind, "reach": reach, "who": who, "note": note or "", "t0": t0, "t1": now()}

    async def churn(self, fleets, until):
        """Kills, pauses and drains of workers, beside the other faults."""
        names, kinds = [fleet[0] for fleet in fleets], self.stage.options.churn.split(",")
        for n in itertools.count(len(names)):
            await asyncio.sleep(self.draw.uniform(3, 8))
            if now() > until:
                return
            at, what = self.draw.randrange(3), self.draw.choice(kinds)
            process = self.stage.fleets[names[at]]
            log("fleet", name=names[at], what=what)
            process.send_signal({"kill": SIGKILL, "pause": SIGSTOP, "term": SIGTERM}[what])
            await asyncio.sleep(self.draw.choice([0.4, 1.5, 3, 5]))
            if what == "pause":
                process.send_signal(SIGCONT)
                log("fleet", name=names[at], what="resume")
            else:
                await asyncio.to_thread(process.wait)
                log("fleet", name=names[at], what="gone")
                names[at] = f"{names[at][0]}{n}"
                self.stage.fleet(names[at], *fleets[at][1:], replaces=fleets[at][0])

    # Processes

    def pids(self, who, role=""):
        return [
            pid for name in who for title, pid in self.cluster.pids(name).items() if title.startswith(role)
        ]

    def role(self):
        return self.draw.choice(["front", "gateway", "replica", "replica-0", "replica-1"])

    async def kill(self, who, span, meanwhile=None):
        for name in who:
            self.cluster.kill(name)
        await asyncio.sleep(span)
        for name in who if meanwhile else ():
            await asyncio.to_thread(meanwhile, name, self.cluster.folder(name) / "data")
        for name in who:
            self.cluster.restart(name)

    async def term(self, who, span):
        for name in who:
            status = await asyncio.to_thread(self.cluster.terminate, name)
            wanted = [0, -SIGTERM] if self.stage.options.hasty else [0]  # it may still have been starting
            log("expect", what="O1 a node's exit status", got=status, wanted=wanted)
        await self.kill(who, span)

    async def kill_role(self, who, span):
        send(self.pids(who, role := self.role()), SIGKILL)
        return role

    async def pause(self, who, span):
        await freeze(self.pids(who), span)

    async def pause_role(self, who, span):
        await freeze(self.pids(who, role := self.role()), span)
        return role

    async def starve(self, who, span):
        until, stop, pids = now() + span + 1, self.draw.choice([0.04, 0.09, 0.18, 0.4]), self.pids(who)
        while now() < until:
            await freeze(pids, stop)
            await asyncio.sleep(0.015)

    async def replace(self, who, span):
        """`node remove`, of a live or dead node, and `node add` of its name. No proxy is then in its way."""
        stage, name = self.stage, who[0]
        if self.draw.random() < 0.5:
            self.cluster.kill(name)
        removed = await stage.command("node", "remove", stage.dir, name, "--timeout=60")
        self.cluster.kill(name)
        shutil.copy(self.cluster.log(name), stage.out / f"node-{name}-{now():.0f}.log")
        shutil.rmtree(self.cluster.folder(name))
        added = await stage.command(
            "node", "add", stage.dir, f"{name}={stage.addresses[name]}", "--gateways=1"
        )
        log("expect", what="O9 node remove and add", got=[removed, added], wanted=[[0, 0]])
        self.cluster.restart(name)

    # Files

    async def reboot(self, who, span):
        await self.kill(who, span, lambda name, _: shutil.rmtree(self.cluster.config(name).marks, True))

    async def wipe(self, who, span):
        await self.kill(who, span, lambda _, data: sh(f"find {data} -mindepth 1 -delete"))

    async def old(self, who, span):
        """Takes an image of a node's disk the first time, and puts it back the second."""

        def swap(name, data):
            image = self.stage.home / f"image-{name}"
            if image.exists():
                sh(f"find {data} -mindepth 1 -delete; cp -a {image}/. {data}; rm -r {image}")
                sh(f"find {data} -exec sync {{}} +")
            else:
                shutil.copytree(data, image)

        await self.kill(who, span, swap)

    async def damage(self, who, span):
        def scribble(_, data):
            files = [path for path in data.rglob("*") if path.is_file() and path.stat().st_size]
            for path in self.draw.sample(files, min(3, len(files))):
                with path.open("r+b") as file:
                    file.seek(self.draw.randrange(len(file.read().rstrip(b"\0")) or 1))
                    file.write(self.draw.randbytes(8))

        await self.kill(who, span, scribble)

    async def store_away(self, _, span):
        store = self.stage.home / "store"
        away = store.rename(store.with_name("store-away"))
        await asyncio.sleep(span)
        away.rename(store)

    # Disks

    async def power(self, who, span):
        await self.cluster.stop_disks(who, span, reboot=True)

    async def dead_disk(self, who, span):
        await self.cluster.stop_disks(who, span, reboot=False)

    async def errors(self, who, span, *odds):
        self.cluster.set_errors(who, *odds)
        await asyncio.sleep(span + 1)
        self.cluster.set_errors(who)
        if self.draw.random() < 0.6:
            return f"{odds}"
        await asyncio.sleep(self.draw.choice([0, 0.3, 1.5]))  # before it has written everything again
        await self.power(who, 0)
        return f"{odds} then power"

    async def eio_write(self, who, span):
        return await self.errors(
            who, span, *self.draw.choice([(100, 100), (0, 100), (3, 30), (20, 20), (1, 0)])
        )

    async def eio_read(self, who, span):
        return await self.errors(who, span, 0, 0, self.draw.choice([5, 30, 100]))

    async def full(self, who, span):
        await self.cluster.fill(who, span + 1)

    async def stall(self, who, span):
        await self.cluster.freeze(who, span * 2)

    # The network

    async def sever(self, is_cut, span):
        self.stage.cut([way for way in self.stage.ways() if is_cut(*way)])
        await asyncio.sleep(span)
        self.stage.cut([])

    async def cut(self, who, span):
        await self.sever(lambda a, b: (a in who) != (b in who), span)

    async def cut_in(self, who, span):
        await self.sever(lambda _, b: b in who, span)

    async def cut_out(self, who, span):
        await self.sever(lambda a, _: a in who, span)

    async def cut_link(self, who, span):
        other = self.draw.choice([name for name in self.cluster.names if name != who[0]])
        await self.sever(lambda a, b: {a, b} == {who[0], other}, span)
        return other

    async def flap(self, who, span):
        until = now() + span + 1
        while now() < until:
            await self.cut(who, self.draw.uniform(0.1, 0.7))
            await asyncio.sleep(self.draw.uniform(0.05, 0.3))

    # Relays

    def relay_pids(self):
        """Of either relay, the parent first."""
        parent = self.draw.choice(self.stage.relays).pid
        return [parent, *(child.pid for child in psutil.Process(parent).children())]

    async def relay_kill(self, _, span, number=SIGKILL):
        n, relays = self.draw.randrange(2), self.stage.relays
        relays[n].send_signal(number)
        await asyncio.sleep(span)
        await asyncio.to_thread(relays[n].wait)
        relays[n] = self.stage.relay(n)

    async def relay_term(self, who, span):
        await self.relay_kill(who, span, SIGTERM)

    async def relay_pause(self, _, span):
        await freeze(self.relay_pids()[self.draw.randrange(2) :], span)

    async def relay_kill_child(self, _, span):
        send(self.relay_pids()[1:], SIGKILL)

    async def relay_take_over(self, _, span):
        n, relays = self.draw.randrange(2), self.stage.relays
        old, relays[n] = relays[n], self.stage.relay(n, "--take-over")
        await asyncio.sleep(2.5)
        old.terminate()
        await asyncio.to_thread(old.wait)

    async def relay_cut(self, _, span):
        relay = f"relay{self.draw.randrange(2)}"
        self.stage.cut([way for name in self.cluster.names for way in ((relay, name), (name, relay))])
        await asyncio.sleep(span)
        self.stage.cut([])
