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

import itertools
from collections import Counter

import click
import meter
import numpy as np
from accounts import Accounts

from tallyhouse.drill.records import TaskFiles

GOAL_S = 0.915
BANDS_S = 0.0, GOAL_S, 0.93, 0.95, 1.0, 1.1, 60.0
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
        for number in np.unique(tasks["origin"]).tolist():
            if (job, number) in quorums:
                (shard, key, start, quorum), its = quorums[job, number], tasks[tasks["origin"] == number]
                meter.note("stages", shard, key, *stages(its, start, quorum))


def stages(tasks, start, quorum):
    """When a round's tasks would have made a quorum had all begun on time, when they did, and were sent."""
    tasks = tasks[(tasks["sent"] < tasks["finished"] + 0.5) & (tasks["flags"] == 0)]
    late = np.where(tasks["arrived"] < start + SECOND_TRY_S, tasks["arrived"], start)
    times = tasks["finished"] - late, tasks["finished"] - start, tasks["sent"] - start
    return [float(np.sort(each)[:quorum].max(initial=0)) for each in times]


def split(accounts, begin, end):
    """Columns: each round's start, its answer time, its shard, its work, and the other parts."""
    rounds = accounts.rounds(begin, end)
    staged = {tuple(row[1:3]): row[3:] for _, rows in accounts.within("stages", 0, 1e6) for row in rows}
    held, took, shard, _, results, news, *_ = np.array(list(rounds.values())).T
    work, finished, sent = np.array([staged.get(name, [row[4]] * 3) for name, row in rounds.items()]).T
    parts = finished - work, sent - finished, results - sent, news, took - results - news
    return held - took, took, shard, work, parts


def bursts(accounts, share, step_s=0.5, most=24):
    """The largest groups among the slowest rounds, by when they started and by shard."""
    started, took, shard, work, parts = split(accounts, 0, accounts.duration_s)
    least, spans = np.quantile(took, 1 - share), started // step_s * step_s
    levels = " ".join(f"{each * 1000:.0f}" for each in np.percentile(took, [50, 97, 98, 99, 99.9]))
    yield f"p50, 97, 98, 99, 99.9: {levels}; medians {_summary(np.median, (work, *parts), took > 0)}"
    yield f"over {least * 1000:.0f}: started shard:rounds took work start hold trip news delivery"
    groups = Counter(zip(spans[took > least], shard[took > least], strict=True))
    for (span, each), count in sorted(groups.most_common(most)):
        picked = (took > least) & (spans == span) & (shard == each)
        yield f"{span:g} {each:g}:{count} {_summary(np.mean, (took, work, *parts), picked)}"


def _summary(of, columns, picked):
    return " ".join(f"{of(column[picked]) * 1000:.0f}" for column in columns)


def describe(accounts, begin, end, step_s, by_shard):
    started, took, shard, work, parts = split(accounts, begin, end)
    spans = (started - begin) // step_s
    yield f"{(took > GOAL_S).sum()} of {len(took)} over the goal; work's p50/p99 {_levels(work, 99)}"
    yield "took: rounds | mean of work start hold trip news delivery | commonest starting seconds"
    for least, most in itertools.pairwise(BANDS_S):
        if (picked := (least < took) & (took <= most)).any():
            means = _summary(np.mean, (work, *parts), picked)
            seconds = Counter(started[picked].astype(int).tolist()).most_common(7)
            commonest = " ".join(f"{second}:{count}" for second, count in sorted(seconds))
            yield f"{least * 1000:.0f}: {picked.sum()} | {means} | {commonest}"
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
@click.option("--slowest", type=float, help="Show only the bursts among this share of the rounds.")
def main(folder, span, by_shard, slowest):
    accounts = Accounts(folder)
    span = span or (0, accounts.duration_s, 2)
    print(*(bursts(accounts, slowest) if slowest else describe(accounts, *span, by_shard)), sep="\n")


if __name__ == "__main__":
    main()
