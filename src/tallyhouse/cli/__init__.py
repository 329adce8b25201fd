"""The `tallyhouse` command."""

import os
from importlib import import_module
from importlib.util import find_spec

import click

from tallyhouse.cli.common import Commands
from tallyhouse.streams import write_output_whole

# Each command, as MODULE:NAME in this package. Only the module of the one that runs is imported.
COMMANDS = {
    "audit": "audit:audit",
    "backup": "backup:backup",
    "capacity": "admin:capacity",
    "demo": "drill:demo",
    "drill": "drill:drill",
    "drill-part": "drill:drill_part",
    "explain": "seals:explain",
    "init": "nodes:init",
    "job": "jobs:job",
    "node": "admin:node",
    "recover": "admin:recover",
    "relay": "relay:relay",
    "renew": "nodes:renew",
    "restore": "backup:restore",
    "serve": "nodes:serve",
    "status": "admin:status",
    "submit": "submit:submit",
    "token": "admin:token",
    "up": "nodes:up",
    "worker": "worker:worker",
    "verify": "seals:verify",
}

# The install for workers and drivers lacks what these need.
SERVER_COMMANDS = {
    "backup", "demo", "drill", "drill-part", "init", "node", "relay", "renew", "restore", "serve", "up",
}  # fmt: skip
SERVER_MODULE = "tallyhouse.wire._bulk"  # it is in C, which only the whole package builds

SERVICES = {"drill-part", "relay", "serve", "up", "worker"}  # whose output is a log, and no result

# Importing NumPy otherwise starts a spinning thread for each core, and no command multiplies matrices.
ONE_BLAS_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1")


def _is_installed(command: str) -> bool:
    return command not in SERVER_COMMANDS or find_spec(SERVER_MODULE) is not None


class LazyCommands(Commands):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(filter(_is_installed, COMMANDS))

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
        module, name = COMMANDS[cmd_name].split(":")
        command: click.Command = getattr(import_module(f"{__name__}.{module}"), name)
        return command


@click.group(cls=LazyCommands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="tallyhouse")
def main() -> None:
    """Fan questions out to unreliable workers, and get the combined answers on time."""
