"""Shows where a traced drill's answer times went, second by second.

Run `python tools/storm/timeline.py FOLDER [FROM_S TO_S STEP_S]` on the records that `traced.py` kept. Rounds
are grouped by when they started. Each one's time is split at the result that gave it its quorum:

    work      what that would have taken if every task had begun at the round's start
    start     tasks began late
    hold      workers held results back
    trip      from a worker to the leader's verdict
    news      the leader waited to learn that other seats were lost
    delivery  from then until the reader had the seal
"""

from collections import Counter

import click
import meter
import numpy as np
from accounts import Accounts

from tallyhouse.drill.records import TaskFiles

GOAL_S = 0.915
SECOND_TRY_S = 0.3  # a task that begins later than this stands in for a lost one


def install():
    """In a driver's process."""
    from tallyhouse.drill.jobs import JobRun

    hold, skipped = JobRun._hold, Counter()

    def hold_noted(self, reader, seal, now):
        skipped[self, reader] += seal.record.skipped
        key, start = seal.record.job_id << 32 | seal.round, self._start_of(seal.round + skipped[self, reader])
        meter.note("read", self._job.number, seal.round, self.history.shard, key, start, seal.record.quorum)
        hold(self, reader, seal, now)

    JobRun._hold = hold_noted


def note_tasks(part, accounts):
    """From the fleet's own records: when each round had a quorum of results at each stage."""
    quorums = {tuple(row[1:3]): row[3:] for _, rows in accounts.within("read", -60, 600) for row in rows}
    files = TaskFiles(part.folder.glob("tasks-*.npy"), len(part.plan.jobs))
    for job in range(len(part.plan.jobs)):
        tasks = files.of([job])
        tasks = tasks[(tasks["sent"] < tasks["finished"] + 0.5) & (tasks["flags"] == 0)]
        for number in np.unique(tasks["origin"]).tolist():
            if (job, number) in quorums:
                (shard, key, start, quorum), its = quorums[job, number], tasks[tasks["origin"] == number]
                late = np.where(its["arrived"] < start + SECOND_TRY_S, its["arrived"], start)
                stages = its["finished"] - late, its["finished"] - start, its["sent"] - start
                meter.note(
                    "stages", shard, key, *(float(np.sort(each)[:quorum].max(initial=0)) for each in stages)
                )


def describe(accounts, begin, end, step_s, by_shard):
    rounds = accounts.rounds(begin, end)
    stages = {tuple(row[1:3]): row[3:] for _, rows in accounts.within("stages", 0, 1e6) for row in rows}
    held, took, shard, _, results, news, *_ = np.array(list(rounds.values())).T
    work, finished, sent = np.array([stages.get(name, [row[4]] * 3) for name, row in rounds.items()]).T
    parts = finished - work, sent - finished, results - sent, news, took - results - news
    spans = (held - took - begin) // step_s
    yield f"{(took > GOAL_S).sum()} of {len(took)} over the goal; work's p50/p99 {_levels(work, 99)}"
    yield "started over worst | p50/p90 of start hold trip news delivery"
    for span in np.unique(spans):
        for each in np.unique(shard) if by_shard else [None]:
            picked = (spans == span) & (each is None or shard == each)
            if (over := (took[picked] > GOAL_S).sum()) > 2 or not by_shard:
                name = f"{begin + span * step_s:g}" + (f":{each:g}" if by_shard else "")
                levels = " ".join(_levels(column[picked], 90) for column in parts)
                yield f"{name} {over} {took[picked].max() * 1000:.0f}|{levels}"


def _levels(seconds, upper):
    return "{:.0f}/{:.0f}".format(*np.percentile(seconds, [50, upper]) * 1000)


@click.command()
@click.argument("folder")
@click.argument("span", nargs=-1, type=float)
@click.option("--by-shard", is_flag=True, help="And only where several rounds missed the goal.")
def main(folder, span, by_shard):
    accounts = Accounts(folder)
    print(*describe(accounts, *(span or (0, accounts.duration_s, 2)), by_shard), sep="\n")


if __name__ == "__main__":
    main()
