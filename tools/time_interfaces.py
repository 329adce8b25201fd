"""Times one job through each interface: `python tools/time_interfaces.py [CASE ...]`.

Each case starts three nodes and its instant judges, checks every answer, and prints a line of JSON for each
figure. It uses only public names, so that compare.py can run it on other commits.
"""

import argparse
import asyncio
import contextlib
import json
import random
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from timed_cluster import COMMAND, Http, processes, serve_judges

import tallyhouse as th
from tallyhouse.testing import LocalCluster

PROCESSES, SLOTS = 3, 256
LONE_ROUNDS, WARM_ROUNDS, GAP_S = 200, 10, 0.02
KEYS = 100_000
RAMP = np.random.default_rng(0).standard_normal(250_000).astype("f4")  # a megabyte that does not compress


def serve(profile, count, gives_vectors):
    async def judge(task):
        number = zlib.crc32(task.input.encode()) + task.seat
        return RAMP + np.float32(number % 1000) if gives_vectors else number

    serve_judges(profile, judge, count, SLOTS)


def check(text, value, fanout=3):
    numbers = range(crc := zlib.crc32(text.encode()), crc + fanout)
    if isinstance(value, np.ndarray):
        assert np.abs(value - RAMP - np.mean([number % 1000 for number in numbers])).max() < 1e-3
    else:
        assert value == sum(numbers)


def check_all(inputs, answers):
    unanswered = set(inputs)
    for key, value in answers:
        unanswered.remove(key)
        check(inputs[key], value)
    assert not unanswered


def make_inputs(count, size=100, seed=0):
    rng = random.Random(seed)
    return {rng.randbytes(8).hex(): rng.randbytes(size // 2).hex() for _ in range(count)}


@contextlib.contextmanager
def served_job(fanout=3, gives_vectors=False):
    each = 6 if fanout <= 6 * PROCESSES else fanout // PROCESSES + 1
    aggregate = th.VectorMean(len(RAMP)) if gives_vectors else th.Sum()
    with (
        LocalCluster() as cluster,
        th.connect(cluster.profile()) as client,
        processes(serve, [(cluster.profile("worker"), each, gives_vectors)] * PROCESSES),
    ):
        client.wait_for_workers(each * PROCESSES, timeout=60)
        job = client.job("timed", handler="judge", aggregate=aggregate, fanout=fanout, deadline=60, quorum=1)
        check("first", job.submit("first").result().value, fanout)
        yield cluster, job


def by_python(cluster, job, inputs):
    return ((seal.key, seal.value) for seal in job.map(inputs))


def by_async(cluster, job, inputs):
    async def main():
        async with th.aio.connect(cluster.profile()) as client:
            return [(seal.key, seal.value) async for seal in (await client.job(job.name)).map(inputs)]

    return asyncio.run(main())


def by_submits(cluster, job, inputs):
    """512 tasks, each of which submits a round and waits for it, as a web service would."""
    pairs, answers = iter(inputs.items()), []

    async def drive(own):
        for key, text in pairs:
            answers.append((key, (await (await own.submit(text, key=key)).result()).value))

    async def main():
        async with th.aio.connect(cluster.profile()) as client:
            own = await client.job(job.name)
            await asyncio.gather(*(drive(own) for _ in range(512)))

    asyncio.run(main())
    return answers


def by_http(cluster, job, inputs):
    answers, before = [], job.info().sealed

    def read():
        reader = Http(cluster, job.name)
        while len(answers) < len(inputs):
            page = reader.ask(f"rounds?after={before + len(answers)}&limit=1024&wait=20")["seals"]
            assert page, "no round has sealed for 20 s"
            answers.extend((seal["key"], seal["value"]) for seal in page)

    writer, rounds = Http(cluster, job.name), [{"key": key, "input": text} for key, text in inputs.items()]
    size = len(rounds[0]["input"]) + 16
    step, ahead = max(1, min(1000, (1 << 20) // size)), min(8192, (32 << 20) // size)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read)
        for start in range(0, len(rounds), step):
            while start - len(answers) > ahead and not reading.done():
                time.sleep(0.002)
            taken = writer.ask("batch", {"rounds": rounds[start : start + step]})["rounds"]
            assert all(isinstance(number, int) for number in taken), taken
        reading.result()
    return answers


def by_cli(cluster, job, inputs):
    lines = "".join(f'{{"id": "{key}", "text": "{text}"}}\n' for key, text in inputs.items())
    return answers_in(run(cluster, "submit", job.name, "-", "--key=id", "--input=text", "--json", feed=lines))


def run(cluster, *words, feed=""):
    command = *COMMAND, *words, f"--profile={cluster.profile('admin')}"
    done = subprocess.run(command, input=feed.encode(), capture_output=True)
    assert not done.returncode, done.stderr
    return done.stdout


def answers_in(lines):
    return ((seal["key"], seal["value"]) for seal in map(json.loads, lines.splitlines()))


def seconds_for(work):
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def rounds_a_second(cluster, job, path, inputs):
    return len(inputs) / seconds_for(lambda: check_all(inputs, path(cluster, job, inputs)))


def lone_rounds(fanout, is_http=False):
    with served_job(fanout) as (cluster, job):
        http, times = Http(cluster, job.name), []

        def ask(text):
            if is_http:
                return http.ask("rounds?wait=20", {"input": text})["seal"]["value"]
            return job.submit(text).result().value

        for text in make_inputs(WARM_ROUNDS + LONE_ROUNDS).values():
            time.sleep(GAP_S * random.uniform(0.75, 1.25))
            began = time.perf_counter()
            value = ask(text)
            times.append(1000 * (time.perf_counter() - began))
            check(text, value, fanout)
    p50, p99 = np.percentile(times[WARM_ROUNDS:], [50, 99])
    return {"p50, ms": p50, "p99, ms": p99}


def rate(path, count, size=100, gives_vectors=False):
    with served_job(gives_vectors=gives_vectors) as (cluster, job):
        return {"rounds/s": rounds_a_second(cluster, job, path, make_inputs(count, size))}


def after_a_million():
    with served_job() as (cluster, job):
        rates = [rounds_a_second(cluster, job, by_python, make_inputs(KEYS, seed=n)) for n in range(11)]
    return {"rounds/s at first": rates[0], "rounds/s after a million": rates[-1]}


def graded_keys():
    inputs = make_inputs(KEYS)
    with served_job() as (cluster, job):
        check_all(inputs, by_python(cluster, job, inputs))
        time.sleep(3)  # for history to be written
        exported = []
        figures = {
            "resume, s": seconds_for(lambda: check_all(inputs, by_python(cluster, job, inputs))),
            "read, s": seconds_for(
                lambda: check_all(inputs, ((seal.key, seal.value) for seal in job.seals(1, follow=False)))
            ),
            "export, s": seconds_for(
                lambda: exported.append(run(cluster, "job", "export", job.name, "--after=1"))
            ),
            "backup, s": seconds_for(lambda: run(cluster, "backup", cluster.dir / "all.thb")),
        }
        check_all(inputs, answers_in(exported[0]))
        assert job.info().submitted == 1 + KEYS
    return figures


def queue():
    inputs = make_inputs(3 * KEYS)
    with served_job() as (_, job):
        job.pause()
        return {"inputs/s": len(inputs) / seconds_for(lambda: job.enqueue(inputs))}


USUAL = {
    "fanout-3": partial(lone_rounds, 3),
    "fanout-200": partial(lone_rounds, 200),
    "small-python": partial(rate, by_python, 60_000),
    "small-http": partial(rate, by_http, 60_000),
    "small-cli": partial(rate, by_cli, 60_000),
    "million-keys": after_a_million,
    "64k-python": partial(rate, by_python, 4000, 1 << 16),
    "64k-http": partial(rate, by_http, 4000, 1 << 16),
    "64k-cli": partial(rate, by_cli, 4000, 1 << 16),
    "100k-keys": graded_keys,
}
CASES = USUAL | {
    "fanout-3-http": partial(lone_rounds, 3, is_http=True),
    "small-async": partial(rate, by_async, 60_000),
    "small-submits": partial(rate, by_submits, 10_000),
    "1mb-python": partial(rate, by_python, 250, 1_000_000),
    "1mb-vectors": partial(rate, by_python, 120, gives_vectors=True),
    "queue": queue,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Cases: {', '.join(CASES)}.")
    parser.add_argument("cases", nargs="*", default=list(USUAL), metavar="CASE")
    cases = parser.parse_args().cases
    if unknown := set(cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    for case in cases:
        for figure, value in CASES[case]().items():
            print(json.dumps([f"{case}: {figure}", round(value, 2)]), flush=True)


if __name__ == "__main__":
    main()
