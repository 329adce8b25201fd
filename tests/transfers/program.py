"""A command handler, which does as `handlers.act` does."""

import base64
import hashlib
import json
import random
import sys
import tempfile
from pathlib import Path


def say(task, **fields):
    print(json.dumps({"task_id": task["task_id"], **fields}), flush=True)


with tempfile.NamedTemporaryFile() as made:
    for line in sys.stdin:
        task = json.loads(line)
        if task["saved"] is None:
            say(task, save={"$bytes": base64.b64encode(random.Random(1).randbytes(2_000_000)).decode()})
            say(task, error="for the next worker")
            continue
        repo = task["input"]["repo"]
        given = [base64.b64decode(each["$bytes"]) for each in (task["input"]["log"], task["saved"])]
        seen = [
            hashlib.sha256(each).hexdigest() for each in (*given, Path(repo["$blob"]["path"]).read_bytes())
        ]
        Path(made.name).write_bytes(random.Random(2).randbytes(1_000_000))
        value = {"seen": seen, "text": "é" * 1_000_000, "made": {"$file": made.name}, "repo": repo}
        say(task, value=value | {"seat": task["seat"]})
