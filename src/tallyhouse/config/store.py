"""Where a cluster keeps large values: a bucket's URL, or a folder."""

import os
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from tallyhouse.config.private import ignore_folder
from tallyhouse.errors import Invalid

SCHEMES = "s3", "gs", "az"
OPTIONS = "endpoint", "region"  # of a URL. Credentials come from each node's environment.
BESIDE_NODES = "../store"  # a folder's path is relative to each node's own
URL_CHARS = 1000


def is_folder(store: str) -> bool:
    return "://" not in store


def check_store(store: str) -> None:
    """Its message quotes no URL, which might hold a secret."""
    if len(store) > URL_CHARS or not store.isprintable():
        raise Invalid(f"the store's name must be at most {URL_CHARS:,} printable characters")
    if is_folder(store):
        return
    try:
        url = urlsplit(store)
    except ValueError:
        raise Invalid("the store's URL is malformed") from None
    if url.scheme not in SCHEMES or not url.netloc:
        raise Invalid("the store must be a folder, or s3://BUCKET, gs://BUCKET or az://CONTAINER")
    if "@" in store or any(name not in OPTIONS for name, _ in parse_qsl(url.query, keep_blank_values=True)):
        raise Invalid(
            f"the store's URL may have only the options {' and '.join(OPTIONS)}; "
            "put its credentials in each node's environment"
        )


def store_named(given: str) -> str:
    """As nodes are to know what an operator has typed."""
    given = given.removeprefix("file://")
    check_store(given)
    return os.path.abspath(os.path.expanduser(given)) if is_folder(given) else given


def store_for(node: Path, store: str) -> str:
    """For the node with that folder."""
    return os.path.normpath(node / store) if store and is_folder(store) else store


def make_folder(store: str) -> None:
    """Nodes never make it, since a folder that has gone is an outage, and not an empty store."""
    if store and is_folder(store) and not os.path.exists(store):
        try:
            Path(store).mkdir(mode=0o700, parents=True)
            ignore_folder(Path(store))
        except OSError as error:
            raise Invalid(f"cannot create the store {store}: {error.strerror}") from None


def describe_store(store: str) -> str:
    warning = ". A folder is one copy, and every node must reach it." if is_folder(store) else ""
    return f"Store: {store}{warning}"
