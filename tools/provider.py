"""Grades items against a mock model in trouble, and prints what that cost.

python tools/provider.py limit      the model allows so many calls a second
python tools/provider.py outage     the model is down for a while, and another job shares the workers
"""

import argparse
import asyncio
import logging
import random
import subprocess
import sys
import threading
import time
from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import tallyhouse as th
from tallyhouse.client.background import Background
from tallyhouse.testing import LocalCluster

WORKERS, SLOTS = 40, 16
REFUSAL_S = 0.02
OUTAGE_AFTER_S = 8.0


class Model:
    def __init__(self, options: argparse.Namespace) -> None:
        self.accepted: list[float] = []
        self.refused = 0
        self.down_at = self.up_at = float("inf")
        self._options = options
        self._tokens, self._filled_at = options.burst or options.limit, time.monotonic()

    async def grade(self, task: th.Task) -> int:
        if refusal := self._refusal(time.monotonic()):
            self.refused += 1
            await asyncio.sleep(REFUSAL_S)
            if self._options.raises == "error":
                raise RuntimeError(refusal)
            raise th.Retry(refusal, after=self._options.after)
        self.accepted.append(time.monotonic())
        await asyncio.sleep(random.uniform(*self._options.call))
        return 7

    def _refusal(self, now: float) -> str:
        options = self._options
        if options.trouble == "outage":
            return "503 Service Unavailable" if self.down_at < now < self.up_at else ""
        if options.limiter == "bucket":
            burst = options.burst or options.limit
            self._tokens = min(burst, self._tokens + (now - self._filled_at) * options.limit)
        elif options.limiter == "sliding":
            self._tokens = options.limit - (len(self.accepted) - bisect(self.accepted, now - 1))
        elif int(now) > int(self._filled_at):
            self._tokens = options.limit
        self._filled_at = now
        if self._tokens < 1:
            return "429 Too Many Requests"
        self._tokens -= 1
        return ""

    def calls_a_second(self, start: float, end: float) -> float:
        return sum(start <= at < end for at in self.accepted) / (end - start)


async def answer_at_once(task: th.Task) -> int:
    return 1


def ask_beside(job: th.Job, seals: list[tuple[str, float]], done: threading.Event) -> None:
    while not done.wait(0.2):
        asked = time.monotonic()
        seals.append((job.submit(0).result().status, time.monotonic() - asked))


@contextmanager
def relay(cluster: LocalCluster) -> Iterator[str]:
    where = cluster.profile("worker").with_name("relay.sock")
    command = [sys.executable, "-m", "tallyhouse", "relay", "--profile", str(cluster.profile("worker"))]
    with subprocess.Popen([*command, "--listen", where], stderr=subprocess.PIPE, text=True) as process:
        try:
            next(line for line in process.stderr or () if "linked to node" in line)
            yield str(where)
        finally:
            process.kill()


def report(
    model: Model, options: argparse.Namespace, seals: list[th.Seal], beside: list[tuple[str, float]]
) -> None:
    calls, items = len(model.accepted) + model.refused, len(seals)
    print(dict(Counter((seal.status, seal.fresh) for seal in seals)))
    print(f"full panels {sum(seal.fresh == options.fanout for seal in seals) / items:.1%}")
    print(f"short items {sum(seal.status == 'short' for seal in seals) / items:.2%}")
    print(f"refused calls {model.refused:,} of {calls:,}, {model.refused / calls:.1%}")
    if options.trouble == "limit":
        used = model.calls_a_second(model.accepted[0], model.accepted[-1])
        print(f"allowed rate used {used / options.limit:.1%}")
    else:
        before = model.calls_a_second(model.down_at - 4, model.down_at)
        after = [model.calls_a_second(model.up_at + n, model.up_at + n + 1) for n in range(12)]
        print(f"calls a second: {before:.0f} before, and in each second after", *(f"{n:.0f}" for n in after))
    times = sorted(took for _, took in beside)
    statuses = dict(Counter(status for status, _ in beside))
    print(f"other job: {statuses}, median {times[len(times) // 2]:.3f} s, worst {times[-1]:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trouble", choices=["limit", "outage"])
    parser.add_argument("--raises", choices=["retry", "error"], default="retry")
    parser.add_argument("--items", type=int, default=500)
    parser.add_argument("--deadline", type=float, default=30)
    parser.add_argument("--limit", type=float, default=50, help="calls a second")
    parser.add_argument("--limiter", choices=["bucket", "sliding", "fixed"], default="bucket")
    parser.add_argument("--burst", type=float, help="calls that a bucket saves up; a second's by default")
    parser.add_argument("--after", type=float, default=1, help="seconds that a Retry asks for")
    parser.add_argument("--call", type=float, nargs=2, default=[0.2, 2], help="least and most seconds")
    parser.add_argument("--fanout", type=int, default=5)
    parser.add_argument("--relayed", action="store_true")
    parser.add_argument("--at-once", action="store_true", help="submit every item before reading any")
    parser.add_argument("--seconds", type=float, default=60, help="of the outage")
    parser.add_argument("--rate", type=float, help="the job's setting")
    options = parser.parse_args()
    logging.getLogger("tallyhouse.worker").setLevel(logging.ERROR)
    model, loop, beside, done = Model(options), Background(), [], threading.Event()
    with (
        LocalCluster() as cluster,
        th.connect(cluster.profile("client")) as client,
        relay(cluster) if options.relayed else nullcontext() as where,
    ):
        for _ in range(WORKERS):
            worker = th.Worker(cluster.profile("worker"), slots=SLOTS, relay=where)
            worker.handler("grade")(model.grade)
            worker.handler("other")(answer_at_once)
            loop.start(worker.serve())
        client.wait_for_workers(WORKERS, timeout=30)
        usual = {"aggregate": th.Stats(), "fanout": options.fanout, "deadline": options.deadline}
        job = client.job("graded", handler="grade", rate=options.rate, **usual)
        other = client.job("other", handler="other", **usual)
        thread = threading.Thread(target=ask_beside, args=(other, beside, done), daemon=True)
        thread.start()
        model.down_at = time.monotonic() + OUTAGE_AFTER_S
        model.up_at = model.down_at + options.seconds
        items = {f"i{n}": n for n in range(options.items)}
        seals = list(job.map(items, window=options.items if options.at_once else None))
        done.set()
        thread.join()
        loop.stop()
    report(model, options, seals, beside)


if __name__ == "__main__":
    main()
