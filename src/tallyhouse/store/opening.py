"""Chooses the backend for a node's store."""

from tallyhouse.config.node import NodeConfig
from tallyhouse.config.store import is_folder
from tallyhouse.store.backend import Backend
from tallyhouse.store.folder import Folder


def open_store(config: NodeConfig, store: str) -> Backend:
    if is_folder(store):
        return Folder(store, config.cluster, config.name, config.secret)
    from tallyhouse.store.bucket import Bucket  # whose library has threads, and so must load after the fork

    return Bucket(store, config.cluster)
