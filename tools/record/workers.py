"""Workers that do as each input says, and log every task, save and outcome.

An input may hold: `w`, the range of seconds for a step; `steps`, each with a spend and a save of `state`
bytes; `kind` and `size` of the value; and the odds that a step is `slow` or will `hang`, or that a task is
`bad`, will `fail`, or asks to `retry` in `after` seconds.
`first` overrides these for each fleet's first worker.
"""

import asyncio
import random
from collections import defaultdict

import payloads
from events import log, uid
from payloads import pad

import tallyhouse as th


def seconds(order):
    if random.random() < order.get("hang", 0):
        return 30
    return random.uniform(
        *((0.5, 2.5) if random.random() < order.get("slow", 0) else order.get("w", (0, 0.05)))
    )


async def take_steps(task, order, v, fleet_name):
    if "steps" not in order:
        await asyncio.sleep(seconds(order))
    for step in range(task.saved[1] + 1 if task.saved else 1, order.get("steps", 0) + 1):
        log("step", v=v, step=step, j=order["j"], fleet=fleet_name)
        task.spend(**{"all": 1, fleet_name: 1})
        task.save([v, step, pad(v + step, order.get("state", 0))])
        await asyncio.sleep(seconds(order))


def make_worker(profile, fleet_name, n, handler, relay, version, slots=48):
    me = f"{fleet_name}-{n}"
    worker = th.Worker(
        profile, name=me, slots=slots, relay=relay, tags=["xy"[n % 2]], zone=f"z{n % 3}", grace=3
    )
    askers = defaultdict(set)  # an outcome has only its job's name, which several jobs may have had

    @worker.handler(handler, version=version or None)
    async def work(task):
        order, v, state = task.input | ({} if n else task.input.get("first", {})), uid(), task.saved
        askers[task.job, task.round, task.seat].add(order["j"])
        whole = (order["pad"] or b"") == pad(order["i"], order["n"])
        whole &= not state or state[2] == pad(state[0] + state[1], order.get("state", 0))
        seat = {"w": me, "fleet": fleet_name, "j": order["j"], "r": task.round, "s": task.seat}
        asked = {
            "i": order["i"],
            "key": task.key,
            "meta": (task.meta or {}).get("m"),
            "version": version or None,
        }
        log("run", v=v, whole=whole, saved=state and state[:2], attempt=task.attempt, **seat, **asked)
        try:
            await take_steps(task, order, v, fleet_name)
        except asyncio.CancelledError:
            log("end", v=v, how="cancelled")
            raise
        how = "retry" if random.random() < order.get("retry", 0) else "value"
        if random.random() < order.get("bad", 0):
            how = random.choice(["handler_error", "abstained", "wrong_type"])
        if random.random() < order.get("fail", 0):
            how = "handler_error"
        log("end", v=v, how=how)
        match how:
            case "retry":
                task.input["pad"] = "spoilt"  # the next run must get the input as it was sent
                raise th.Retry(after=order.get("after", 0.05))
            case "abstained":
                raise th.Abstain()
            case "wrong_type" if order.get("kind") != "list":
                return None
            case "value":
                return payloads.value(order.get("kind", "sum"), v, order.get("size", 0))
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
