"""Workers that do as each input says, and log every task, save and outcome.

An input may hold: `w`, the range of seconds for a step; `steps`, each with a spend and a save of `state`
bytes; `kind` and `size` of the value; and the odds that a step is `slow` or will `hang`, or that a task is
`bad`, will `fail`, or asks to `retry` in `after` seconds.
`first` overrides these for each fleet's first worker. `then` has them for each following job, by name, with
`of`, the kind of its source's value. `blob` is one from `job.put`, with the seed and size of its bytes.

stage.py runs this file as: workers.py OUT '[ARGUMENTS OF fleet...]'. It also runs under the release before.
"""

import asyncio
import json
import logging
import random
import sys
from collections import defaultdict
from functools import partial
from time import monotonic as now

import payloads
import uvloop
from events import log, open_log, uid
from payloads import pad

import tallyhouse as th

IS_OLD = not hasattr(th, "Blob")


def seconds(order):
    if random.random() < order.get("hang", 0):
        return 30
    return random.uniform(
        *((0.5, 2.5) if random.random() < order.get("slow", 0) else order.get("w", (0, 0.05)))
    )


def log_confirmation(v, step, t0, saving):
    log("confirmation", v=v, step=step, t0=t0, ok=not saving.exception())


async def take_steps(task, order, v, fleet_name):
    """Gives the future of its last spend, if any."""
    spending = None
    if "steps" not in order:
        await asyncio.sleep(seconds(order))
    for step in range(task.saved[1] + 1 if task.saved else 1, order.get("steps", 0) + 1):
        log("step", v=v, step=step, j=order["j"], fleet=fleet_name)
        spending = task.spend(**{"all": 1, fleet_name: 1})
        size = order.get("state", 0)
        saving = task.save([v, step, None if IS_OLD and size > payloads.STATE_BYTES else pad(v + step, size)])
        if not IS_OLD and random.random() < 0.5:  # a save that nobody waits for takes another way
            saving.add_done_callback(partial(log_confirmation, v, step, now()))
        await asyncio.sleep(seconds(order))
    return spending


def order_of(task, n):
    order = task.input | ({} if n else task.input.get("first", {}))
    if task.job not in order.get("then", {}):
        return order
    j = payloads.follower_id(task.job, order["j"])
    return {"j": j, "i": order["i"], "n": order["n"], "pad": order["pad"]} | order["then"][task.job]


async def is_whole(order, state):
    if "blob" in order and await order["blob"][0].read() != pad(*order["blob"][1:]):
        return False
    if state and state[2] not in (None, pad(state[0] + state[1], order.get("state", 0))):
        return False
    return (order["pad"] or b"") == pad(order["i"], order["n"])


async def source_of(task, order):
    if IS_OLD or not task.source:
        return None
    return [task.source.round, task.source.digest[:16], payloads.brief(order["of"], await task.source.load())]


async def result_of(task, order, v):
    if order.get("kind") == "passed":
        return [v, *task.source.value[0].item]
    result = payloads.value(order.get("kind", "sum"), v, order.get("size", 0))
    return [v, await task.put(result[1])] if order.get("kind") == "put" else result


def is_beyond_old_workers(order):
    return payloads.has_stored_results(order) or order.get("kind") in ("ballots", "scores")


def make_worker(profile, fleet_name, n, handler, relay, version, slots=48, tags=None):
    me = f"{fleet_name}-{n}"
    tags = list(tags or "xy"[n % 2])
    worker = th.Worker(profile, name=me, slots=slots, relay=relay, tags=tags, zone=f"z{n % 3}", grace=3)
    askers = defaultdict(set)  # an outcome has only its job's name, which several jobs may have had

    @worker.handler(handler, version=version or None)
    async def work(task):
        try:
            order, v, state = order_of(task, n), uid(), task.saved
        except Exception:
            if IS_OLD:  # it cannot read what is stored
                log("unreadable", w=me, name=task.job, r=task.round, s=task.seat)
            raise
        askers[task.job, task.round, task.seat].add(order["j"])
        whole = await is_whole(order, state)
        seat = {"w": me, "fleet": fleet_name, "j": order["j"], "r": task.round, "s": task.seat}
        asked = {
            "i": order["i"],
            "key": task.key,
            "meta": (task.meta or {}).get("m"),
            "version": version or None,
            "seed": task.seed,
            "source": await source_of(task, order),
            "has_stored": order["n"] > payloads.MIB or "blob" in order,
        }
        saved = state and state[:2]
        log("run", v=v, whole=whole, saved=saved, attempt=task.attempt, old=IS_OLD, **seat, **asked)
        is_beyond = IS_OLD and is_beyond_old_workers(order)
        try:
            spending = await take_steps(task, order, v, fleet_name)
            result = None if is_beyond else await result_of(task, order, v)
        except BaseException:  # a put that finds no store also stops the task
            log("end", v=v, how="cancelled")
            raise
        how = "retry" if random.random() < order.get("retry", 0) else "value"
        if random.random() < order.get("bad", 0):
            how = random.choice(["handler_error", "abstained", "wrong_type"])
        if is_beyond or random.random() < order.get("fail", 0):
            how = "handler_error"
        log("end", v=v, how=how)
        match how:
            case "retry":
                task.input["pad"] = "spoilt"  # the next run must get the input as it was sent
                if spending:
                    spending.add_done_callback(lambda _: log("paid", v=v))
                raise th.Retry(after=order.get("after", 0.05))
            case "abstained":
                raise th.Abstain()
            case "wrong_type" if order.get("kind") != "list":
                return None
            case "value":
                return result
        raise RuntimeError(f"failed by {me}.")

    @worker.on_outcome
    def told(outcome):
        j, *others = askers[outcome.job, outcome.origin, outcome.seat] or [None]
        seat = {"w": me, "j": None if others else j, "r": outcome.origin, "s": outcome.seat}
        log("outcome", state=outcome.state, to=outcome.round, why=outcome.reason, name=outcome.job, **seat)

    return worker


async def fleet(profile, name, count, handler, relay, version, slots):
    await asyncio.gather(
        *(make_worker(profile, name, n, handler, relay, version, slots).serve() for n in range(count))
    )


if __name__ == "__main__":
    open_log(sys.argv[1], "fleet")
    logging.basicConfig(level=logging.ERROR, format="fleet %(asctime)s %(message)s")
    uvloop.run(fleet(*json.loads(sys.argv[2])))
