"""The entry point of a drill's child process: ROLE FOLDER INDEX."""

import os
import resource
import sys
from importlib import import_module
from pathlib import Path

from tallyhouse.drill.crew import Note, Post
from tallyhouse.errors import TallyhouseError

MODULES = {"fleet": "fleet.host", "relays": "relays", "driver": "driver", "proxy": "proxy"}


def main(role: str, folder: str, index: str) -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    post = Post(Path(folder), int(index))
    try:
        import_module(f"tallyhouse.drill.{MODULES[role]}").main(post)
        post.tell(Note("done"))
    except (TallyhouseError, OSError) as error:
        post.tell(Note(error=str(error) or repr(error)))
    os._exit(0)  # freeing millions of objects one by one would take seconds


if __name__ == "__main__":
    main(*sys.argv[1:])
