"""Grades items against a mock model in trouble, and prints what that cost.

python tools/provider.py limit      the model allows so many calls a second
python tools/provider.py outage     the model is down for a while, and another job shares the workers
"""

import argparse
import asyncio
import logging
import random
import threading
import time
from collections import Counter

import tallyhouse as th
from tallyhouse.client.background import Background
from tallyhouse.testing import LocalCluster

FANOUT = 5
CALL_S = 0.2, 2.0
REFUSAL_S = 0.02
OUTAGE_AFTER_S = 8.0


class Model:
    def __init__(self, options: argparse.Namespace) -> None:
        self.accepted: list[float] = []
        self.refused = 0
        self.down_at = self.up_at = float("inf")
        self._options = options
        self._tokens, self._filled_at = options.burst, time.monotonic()

    async def grade(self, task: th.Task) -> int:
        if refusal := self._refusal(time.monotonic()):
            self.refused += 1
            await asyncio.sleep(REFUSAL_S)
            raise th.Retry(refusal, after=1) if self._options.raises == "retry" else RuntimeError(refusal)
        self.accepted.append(time.monotonic())
        await asyncio.sleep(random.uniform(*CALL_S))
        return 7

    def _refusal(self, now: float) -> str:
        options = self._options
        if options.trouble == "outage":
            return "503 Service Unavailable" if self.down_at < now < self.up_at else ""
        self._tokens = min(options.burst, self._tokens + (now - self._filled_at) * options.limit)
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


def report(
    model: Model, options: argparse.Namespace, seals: list[th.Seal], beside: list[tuple[str, float]]
) -> None:
    calls, items = len(model.accepted) + model.refused, len(seals)
    print(dict(Counter((seal.status, seal.fresh) for seal in seals)))
    print(f"full panels {sum(seal.fresh == FANOUT for seal in seals) / items:.1%}")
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
    parser.add_argument("--burst", type=float, default=50, help="calls that may be saved up")
    parser.add_argument("--seconds", type=float, default=60, help="of the outage")
    parser.add_argument("--rate", type=float, help="the job's setting")
    options = parser.parse_args()
    logging.getLogger("tallyhouse.worker").setLevel(logging.ERROR)
    model, loop, beside, done = Model(options), Background(), [], threading.Event()
    with LocalCluster() as cluster, th.connect(cluster.profile("client")) as client:
        for _ in range(40):
            worker = th.Worker(cluster.profile("worker"), slots=16)
            worker.handler("grade")(model.grade)
            worker.handler("other")(answer_at_once)
            loop.start(worker.serve())
        client.wait_for_workers(40, timeout=30)
        usual = {"aggregate": th.Stats(), "fanout": FANOUT, "deadline": options.deadline}
        job = client.job("graded", handler="grade", rate=options.rate, **usual)
        other = client.job("other", handler="other", **usual)
        thread = threading.Thread(target=ask_beside, args=(other, beside, done), daemon=True)
        thread.start()
        model.down_at = time.monotonic() + OUTAGE_AFTER_S
        model.up_at = model.down_at + options.seconds
        seals = list(job.map({f"i{n}": n for n in range(options.items)}))
        done.set()
        thread.join()
        loop.stop()
    report(model, options, seals, beside)


if __name__ == "__main__":
    main()
