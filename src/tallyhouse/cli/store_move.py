"""Moves a store: the new one gets every object that the old one has, before and after the switch."""

import asyncio
import os
import time
from collections.abc import Callable

import click

from tallyhouse.config.store import is_folder, make_folder
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.store.moving import copy_missing
from tallyhouse.store.opening import open_for_copying
from tallyhouse.text import counted

SWITCH_S = 3.0  # by when the nodes have heard, and confirm no more objects in the old one


def move(names: list[str], new: str, cluster: str, shards: range, switch: Callable[[], object]) -> None:
    """`names` are those that the old store may have on this machine."""
    old = next((each for each in names if not is_folder(each) or _has_part(each, cluster)), None)
    if old is None:
        if is_folder(new) and not _has_part(new, cluster):
            raise Invalid(
                f"neither {names[0]} nor {new} has this cluster's objects here; run this where both are "
                f"mounted. If the old store is lost for good, first make the folder {new}/{cluster}"
            )
        switch()
        click.echo(f"Note: {names[0]} is not on this machine, so the copy was not checked.", err=True)
        return
    make_folder(new)
    stores = open_for_copying(old, cluster), open_for_copying(new, cluster)
    try:
        count = asyncio.run(copy_missing(*stores, shards))
        switch()
        time.sleep(SWITCH_S)
        count += asyncio.run(copy_missing(*stores, shards))
    except (OSError, Unavailable) as error:
        raise Unavailable(
            f"the move is not finished: {error}. Keep {old}, and if `status` names {new}, copy it again"
        ) from None
    click.echo(f"Copied {counted(count, 'object')} that the new store lacked.")


def _has_part(folder: str, cluster: str) -> bool:
    return os.path.isabs(folder) and os.path.isdir(os.path.join(folder, cluster))
