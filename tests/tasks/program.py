"""A command handler, which does as `handlers.act` does."""

import json
import sys
import time


def say(task, **fields):
    print(json.dumps({"task_id": task["task_id"], **fields}), flush=True)


for line in sys.stdin:
    task = json.loads(line)
    say(task, spend={"tokens": 10})
    if task["attempt"] == 1 and task["input"]["first"]:
        say(task, save={"step": 7})
        say(task, spend={"tokens": 1, "dollars": 0.25})
        if task["input"]["first"] == "hang":
            time.sleep(600)
        sys.exit(1)
    say(task, value=[task["attempt"], task["saved"], task["meta"]], spend={"tokens": 100})
