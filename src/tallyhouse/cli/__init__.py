"""The `tallyhouse` command."""

import gc
import os
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import click

from tallyhouse.cli.common import Commands
from tallyhouse.streams import write_output_whole

# Each command, as MODULE:NAME in this package, and its summary. Only the one that runs is imported.
COMMANDS = {
    "audit": ("audit:audit", "Show which token changed what, and when."),
    "backup": ("backup:backup", "Copy a running cluster's jobs and seals to a file, or a store."),
    "capacity": ("admin:capacity", "Show the workers, their free slots and the waiting seats."),
    "cluster": ("admin:cluster", "Change a running cluster's settings."),
    "demo": ("drill:demo", "Watch a real cluster seal rounds through a death wave."),
    "drill": ("drill:drill", "Run a scenario against a real cluster, and audit it."),
    "drill-part": ("drill:drill_part", "What `drill --hosts` runs on each host."),
    "du": ("disks:du", "Show what fills the disks, and how fast."),
    "explain": ("seals:explain", "Account for every seat of a round."),
    "init": ("nodes:init", "Write a new cluster's node folders and profiles."),
    "job": ("jobs:job", "Create, list, watch, export and change jobs."),
    "node": ("admin:node", "Add or remove a running cluster's nodes, or set their zones."),
    "recover": ("admin:recover", "Go on from the replicas that can be reached."),
    "relay": ("relay:relay", "Serve this machine's workers over one link."),
    "renew": ("nodes:renew", "Renew a cluster's certificates."),
    "restore": ("backup:restore", "Make a new cluster from a backup."),
    "serve": ("nodes:serve", "Run one node."),
    "status": ("admin:status", "Show each node's state, and the live count."),
    "submit": ("submit:submit", "Run a round for each record of a file."),
    "token": ("admin:token", "Issue, list and revoke tokens."),
    "up": ("nodes:up", "Run a whole cluster on this machine."),
    "upgrade": ("upgrade:upgrade", "Follow a rolling upgrade, and finish it."),
    "worker": ("worker:worker", "Run a program as a worker."),
    "verify": ("seals:verify", "Check exported rounds, with no cluster."),
}

# The install for workers and drivers lacks what these need.
SERVER_COMMANDS = {
    "backup", "demo", "drill", "drill-part", "init", "node", "relay", "renew", "restore", "serve", "up",
}  # fmt: skip
SERVER_MODULE = "tallyhouse.wire.transport._bulk"  # it is in C, which only the whole package builds

SERVICES = {"drill-part", "relay", "serve", "up", "worker"}  # whose output is a log, and no result
YOUNG_OBJECTS = 50_000  # between collections in the others, whose records hold no cycles

# Importing NumPy otherwise starts a spinning thread for each core, and no command multiplies matrices.
ONE_BLAS_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1")


def _is_installed(command: str) -> bool:
    return command not in SERVER_COMMANDS or find_spec(SERVER_MODULE) is not None


class LazyCommands(Commands):
    _owns_process = False

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        self._owns_process = True
        return super().__call__(*args, **kwargs)

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(filter(_is_installed, COMMANDS))

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, COMMANDS[name][1]) for name in self.list_commands(ctx)])

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        if not _is_installed(cmd_name):
            raise click.ClickException(
                f"this install is only for workers and drivers; for `tallyhouse {cmd_name}`, "
                "install the whole package from the top folder of a clone"
            )
        if cmd_name != "worker":  # whose program is the user's, and inherits the environment
            os.environ.update(ONE_BLAS_THREAD)
        if cmd_name not in SERVICES:
            write_output_whole()
        module, name = COMMANDS[cmd_name][0].split(":")
        command: click.Command = getattr(import_module(f"{__name__}.{module}"), name)
        if self._owns_process and cmd_name not in SERVICES:
            gc.set_threshold(YOUNG_OBJECTS)
            gc.freeze()  # so that no collection searches the modules, not even those at exit
        return command


@click.group(cls=LazyCommands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="tallyhouse")
def main() -> None:
    """Fan questions out to unreliable workers, and get the combined answers on time."""
