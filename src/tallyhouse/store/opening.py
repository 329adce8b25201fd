"""Chooses the backend for a store."""

from tallyhouse.config.node import NodeConfig
from tallyhouse.config.store import is_folder
from tallyhouse.store.backend import Backend
from tallyhouse.store.folder import Folder


def open_store(config: NodeConfig, store: str, name: str = "") -> Backend:
    """For a node. `name` is the cluster's for it."""
    if is_folder(store):
        return Folder(store, config.cluster, config.name, config.secret, name)
    return open_for_copying(store, config.cluster)


def open_for_copying(store: str, cluster: str) -> Backend:
    """A folder's then signs no URL that a node would take."""
    if is_folder(store):
        return Folder(store, cluster, "", b"")
    from tallyhouse.store.bucket import Bucket  # whose library has threads, and so must load after the fork

    return Bucket(store, cluster)
