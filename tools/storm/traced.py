"""Runs a drill under the meter, and says which rounds were slow and what held them up.

Run `python tools/storm/traced.py scenarios/storm.toml --tls --relay 400`. The meter adds about a tenth to
the nodes' CPU, so take figures from `tallyhouse drill` itself.
"""

import asyncio
import tempfile
from functools import partial
from pathlib import Path

import click
import meter
import timeline
from accounts import Accounts

from tallyhouse.drill import local, scenario
from tallyhouse.drill.display import Display
from tallyhouse.drill.part import Part
from tallyhouse.drill.plan import Plan

FIGURES = "promises_broken", "answer_ms_p99", "failover_ms_max", "late_counted_share", "skipped_starts"


class Played(Exception):
    """The load has ended, and no audit is wanted."""


@click.command()
@click.argument("file", type=Path)
@click.option("--tls", is_flag=True)
@click.option("--relay", type=int)
@click.option("--gateways", type=int, help="On each node.")
@click.option("--scale", default=1.0)
@click.option("--audit", is_flag=True, help="Check the promises too, which takes about as long again.")
@click.option("--keep", type=Path, help="Keep the meter's records in this new folder.")
def main(file, tls, relay, gateways, scale, audit, keep):
    plan, play = Plan(scenario.scaled(scenario.load(file), scale), relay), Part.play
    duration_s = plan.scenario.duration_s

    async def play_in_window(self, clock, announce_nodes):
        meter.note("window", clock.unix(0), duration_s)
        logs = await play(self, clock, announce_nodes)
        timeline.note_tasks(self, Accounts(records))
        if not audit:
            raise Played
        return logs

    Part.play, local.LocalCluster = play_in_window, partial(local.LocalCluster, gateways=gateways)
    with tempfile.TemporaryDirectory() as folder:
        records = keep or Path(folder, "meter")
        records.mkdir()
        try:
            with meter.measuring(records):
                verdict = asyncio.run(local.run_local(plan, Path(folder), Display(every_s=20), tls))
            print("audit:", ", ".join(f"{name} {getattr(verdict.report, name)}" for name in FIGURES))
            for breach in verdict.found.breaches.values():
                print("broken:", breach.count, breach.rule, *breach.examples[:1])
        except* Played:
            pass
        accounts = Accounts(records)
    print(*(lines := list(accounts.cpu(0, duration_s))), sep="\n")
    print("cores:", *(line for line in lines if not line.startswith(" ")))
    for event in plan.scenario.node_events():
        span = event.at_s // 1, event.at_s // 1 + 1.5
        print(accounts.costliest("gateway", *span), accounts.most_of_fleet(*span), sep="\n")
    print(*accounts.tail(0, duration_s), *accounts.stalls(0, duration_s), sep="\n")


if __name__ == "__main__":
    main()
