"""Records each election under the meter, and shows where the failover's time went.

Run `python tools/storm/takeovers.py FOLDER` on the meter's records. For each change of a shard's leader it
prints what each node did, in milliseconds from the old leader's last commit, and then the first entries.
"""

import functools
import itertools
import math
import time

import click
import meter

FIRST_S = 1.5  # of a term, whose entries are recorded
SLOW_S = 0.03


def install():
    from tallyhouse.consensus.election import Election
    from tallyhouse.consensus.leader import Leader
    from tallyhouse.replica.server import Server
    from tallyhouse.rounds.shard import Shard

    _after(Election, "hurry", lambda self, _, now: f"hint({(now - self._quiet_since) * 1000:.0f})")
    _after(Election, "_open", lambda *_, pre_vote, forced: "pre-vote" if pre_vote else "stand")
    _after(Leader, "__init__", lambda *_: "won")
    _after(Shard, "lead", lambda *_: "leads")
    _after(Server, "closed", lambda _, link: f"-{link.greeting.role[0]}")
    propose = Shard.propose

    def note_entry(self, now):
        began, spent = time.time(), time.thread_time()
        was_taking_over = self.leader and self.leader.sessions.takeover_ends
        entry = propose(self, now)
        if was_taking_over and not self.leader.sessions.takeover_ends:
            meter.note("told")
        if entry and self.clock.read(now) < self.leader.sessions._led_at + FIRST_S:
            meter.note("made", began, time.thread_time() - spent, len(entry))
        return entry

    Shard.propose = note_entry


def _after(owner, name, describe):
    function = getattr(owner, name)

    @functools.wraps(function)
    def noted(*args, **kwargs):
        result = function(*args, **kwargs)
        meter.note("raft", describe(*args, **kwargs))
        return result

    setattr(owner, name, noted)


def describe(accounts, most):
    def events(kind, shard, begin=-math.inf, end=math.inf):
        found = accounts.within(kind, begin, end)
        return sorted((*row, name[0]) for name, rows in found if name.endswith(shard) for row in rows)

    for shard in sorted({name[-2:] for name, _ in accounts.events["entry"]}):
        commits = events("entry", shard, 0)
        for (last, *_, old), (first, *_, new) in itertools.pairwise(commits):
            if old == new:
                continue
            steps = [
                f"{node}:{what} {(at - last) * 1000:.0f}"
                for at, what, node in events("raft", shard, last, first)
            ]
            steps[20:] = [f"told {(at - last) * 1000:.0f}" for at, _ in events("told", shard, last)[:1]]
            yield f"{last:.1f} {old}{shard} to {new} in {(first - last) * 1000:.0f}: " + " ".join(steps)
            parts = []
            for number, (at, began, cpu_s, size, _) in enumerate(
                events("made", shard, last, first + FIRST_S)
            ):
                began, done = began - accounts.zero, next((each for each, *_ in commits if each > at), at)
                if number < 3 or done - began > SLOW_S:
                    times = (f"{s * 1000:.0f}" for s in (began - last, at - began, cpu_s, done - at))
                    parts.append("{}+{}({})+{}".format(*times) + f"/{size >> 10}k")
            yield f"  began+made(CPU)+committed, {len(parts)} slow: " + " ".join(parts[:most])


@click.command()
@click.argument("folder")
@click.option("--most", default=14, help="Entries of each term: the first three, and then the slow ones.")
def main(folder, most):
    from accounts import Accounts

    print(*describe(Accounts(folder), most), sep="\n")


if __name__ == "__main__":
    main()
