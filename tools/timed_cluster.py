"""What the tools that time a local cluster share: worker processes and an HTTP caller."""

import asyncio
import contextlib
import http.client
import json
import multiprocessing
import sys
import tomllib

import tallyhouse as th

COMMAND = sys.executable, "-m", "tallyhouse"
SPAWN = multiprocessing.get_context("spawn")


def serve_judges(profile, judge, count, slots):
    async def main():
        workers = [th.Worker(profile, slots=slots) for _ in range(count)]
        for worker in workers:
            worker.handler("judge")(judge)
        await asyncio.gather(*(worker.serve() for worker in workers))

    asyncio.run(main())


@contextlib.contextmanager
def processes(target, arguments):
    """One for each tuple of arguments."""
    started = [SPAWN.Process(target=target, args=each, daemon=True) for each in arguments]
    for process in started:
        process.start()
    try:
        yield started
    finally:
        for process in started:
            process.kill()


class Http:
    def __init__(self, cluster, job):
        profile = tomllib.loads(cluster.profile().read_text())
        host, port = profile["nodes"]["a"].rsplit(":", 1)
        self.connection = http.client.HTTPConnection(host, int(port) + 1)
        self.headers, self.job = {"Authorization": f"Bearer {profile['token']}"}, job

    def ask(self, path, body=None):
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        self.connection.request(method, f"/v1/jobs/{self.job}/{path}", data, self.headers)
        response = self.connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


def elections(cluster):
    logs = "".join(cluster.log(node).read_text() for node in cluster.names)
    return logs.count("leading in term") - logs.count("passing shard")  # which is planned
