"""Short-lived jobs with random definitions, each given a random series of every kind of call."""

import asyncio
import random

from events import log, uid

import tallyhouse as th

BRIEF_KEEP_S = 4
SETTINGS = {
    "deadline": [1, 2.5, 5, 6],
    "quorum": [0.5, 0.8, 1, 1],
    "floor": [0.3, 0.5, 1],
    "attempts": [1, 2, 3, 16],
    "late_window": [0, 1, 30],
    "late_share": [0.3, 1, 16],
    "rate": [None, None, 100, 300],
    "task_timeout": [None, None, 1.5],
    "weight": [1, 2],
    "priority": [0, 1],
    "patience": [None, 3, 60],
    "budget": [None, None, {"all": 15}, {"all": 100}],
}


def shapes(kind, panel):
    """The settings that depend on each other, as a job may have or be changed to."""
    late, fanout = random.choice(["auto", "auto", "carry", "refuse"]), random.randint(1, 6)
    rule = {"close": random.choice(["auto", "auto", "quorum", "deadline"] + ["decided"] * (kind == "vote"))}
    rule |= {"late": late, "every": random.choice([None] * 5 + [0.1])}
    if panel:
        return [rule | {"panel": {"x": random.randint(1, 3), "y": random.randint(1, 3)}}]
    plain = rule | {"fanout": fanout, "wave": None, "until": None}
    waves = plain | {
        "fanout": 6,
        "wave": random.randint(1, 3),
        "until": th.Lead(2),
        "close": "auto",
        "late": "auto",
    }
    return [plain] if kind == "sum" else [plain, waves]


def some_settings(count):
    return {name: random.choice(SETTINGS[name]) for name in random.sample(list(SETTINGS), count)}


def of_its_kind(name):
    """The settings that only some jobs vary, since fewer checks then apply."""
    if "brief" in name:
        keep = random.choice([BRIEF_KEEP_S, BRIEF_KEEP_S, 8, None])
        return {"keep": keep, "keep_contributors": random.choice([BRIEF_KEEP_S, None])}
    if "versions" in name:
        return {"version": random.choice(["v1", "v2", "*"])}
    return {"keep": random.choice([None, 3600, 1e9])}


async def follow_briefly(d, h):
    """All of a round must be readable for its `keep` from when it seals in order."""

    async def reread(seal):
        await asyncio.sleep(1.5)
        again = await h.job.seal(seal.round)
        await again.seats()
        if h.job.spec.keep_inputs and not seal.cancelled:
            await again.input()
        if seal.key and not seal.cancelled and seal.key.startswith("m"):
            await h.job.seal(key=seal.key)

    async for seal in h.job.seals():
        d.go(h.call("reread", reread(seal), round=seal.round))


async def one_call(d, h, is_held):
    """`map` and `enqueue` wait while a job is paused or at its budget, so a held job gets only timed maps."""
    key, batch = f"k{random.randrange(8)}", [f"m{uid():x}" for _ in range(random.choice([3, 10, 40]))]
    match random.choice(
        ["key"] * 8 + ["plain", "same", "cancel", "update"] * 2 + ["map", "enqueue", "all", "set"]
    ):
        case "key":
            options = {"replace": random.random() < 0.6, "retry": random.random() < 0.3}
            if r := await h.submit(f"{key}/{random.randrange(3)}", key, **options):
                d.go(h.answer(r))
        case "plain":
            if r := await h.submit(uid()):
                d.go(h.answer(r))
        case "same":
            await h.submit("same")
        case "cancel":
            await h.cancel([f"k{n}" for n in random.sample(range(8), 3)], running=random.random() < 0.5)
        case "all":
            await h.cancel(running=random.random() < 0.5)
        case "update":
            await h.update(**some_settings(2) | of_its_kind(h.job.name))
        case "set":
            await h.update(**random.choice(shapes(h.conduct["kind"], h.job.spec.panel)))
        case "map":
            d.go(h.map(batch, ordered=random.random() < 0.5, timeout=random.choice([0.2, 1]), retry=False))
        case "enqueue" if not is_held:
            await h.enqueue(batch)


async def one_life(d, name):
    kind = random.choice(["sum", "vote", "vote", "all"])
    conduct = {
        "kind": kind,
        "w": [0, random.choice([0.02, 0.3, 0.6])],
        "n": random.choice([0, 0, 0, 3000, 70_000, 200_000]),
    }
    conduct |= {odds: random.choice([0, 0, 0.1]) for odds in ("slow", "bad", "retry")}
    conduct |= random.choice([{}, {"steps": 2, "state": 100}])
    spec = {"deadline": 5} | some_settings(4) | random.choice(shapes(kind, random.random() < 0.25))
    spec |= {kept: random.random() < 0.5 for kept in ("keep_values", "keep_inputs")} | of_its_kind(name)
    spec = {setting: value for setting, value in spec.items() if value is not None}
    handler = "full" if "versions" in name else random.choice(["steady", "steady", "churn"])
    h, is_brief = await d.job(name, conduct, audited=False, handler=handler, **spec), "brief" in name
    reading = h.call("reread", follow_briefly(d, h)) if is_brief else h.call("follow", h.follow())
    following, is_paused = asyncio.create_task(reading), False
    for _ in zip(range(random.choice([10, 40, 100])), d.count(), strict=False):
        if random.random() < (0.2 if is_paused else 0.07):
            await h.do("resume" if is_paused else "pause")
            is_paused = not is_paused
        await one_call(d, h, is_paused)
        await asyncio.sleep(random.choice([0, 0, 0.05, 0.4]))
    if random.random() < 0.9:  # the others are deleted with rounds open
        await h.update(budget=None)
        if random.random() < 0.6:
            await h.do("resume")
        await h.do("close")
        if (await asyncio.wait([following], timeout=80))[1]:
            log("trouble", what="hang", text=f"{h.j} {await h.job.info()}")
            return
        await asyncio.sleep(3)
        for key in (f"k{n}" for n in range(8) if "plain" in name):
            await h.call("key", h.job.seal(key=key), key=key)
        if not is_brief and random.random() < 0.7:
            d.handles.append(h)
            return
        if not is_brief:
            await h.call("audit", h.audit())
    while isinstance(await h.do("delete"), TimeoutError):
        pass
    await h.call("read_deleted", h.job.seal(1, timeout=0))
    if d.on:
        await one_life(d, name)


async def tangle(d):
    async def lives(lane, kind):
        for n in d.count(5):
            await one_life(d, f"tangle-{kind}{lane}-{n}")

    for lane, kind in enumerate(["plain"] * 7 + ["brief", "versions"] * 4):
        d.go(lives(lane, kind))
