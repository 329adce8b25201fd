"""The `tallyhouse` command."""

import os
from importlib import import_module

import click

from tallyhouse.cli.common import Commands

# Each command, as MODULE:NAME in this package. Only the module of the one that runs is imported.
COMMANDS = {
    "backup": "backup:backup",
    "capacity": "admin:capacity",
    "demo": "drill:demo",
    "drill": "drill:drill",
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

# Importing NumPy otherwise starts a spinning thread for each core, and no command multiplies matrices.
ONE_BLAS_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"], "1")


class LazyCommands(Commands):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        if cmd_name != "worker":  # whose program is the user's, and inherits the environment
            os.environ.update(ONE_BLAS_THREAD)
        module, name = COMMANDS[cmd_name].split(":")
        command: click.Command = getattr(import_module(f"{__name__}.{module}"), name)
        return command


@click.group(cls=LazyCommands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="tallyhouse")
def main() -> None:
    """Fan questions out to unreliable workers, and get the combined answers on time."""
