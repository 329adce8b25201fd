"""Looks up host names, so that a slow name server delays the first connection to a host and no later one.

A lookup has no time limit of ours: the system's resolver tries each name server in turn, for seconds each.
All who want a name share one lookup, which goes on if they give up, and its answer is kept for the next.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import threading
from concurrent.futures import Future

FRESH_S = 0.05  # to wait for a new answer, when there is an earlier one

_lookups: dict[str, Future[list[str]]] = {}  # the latest of each name
_answers: dict[str, list[str]] = {}
os.register_at_fork(after_in_child=_lookups.clear)  # their threads stay with the parent


def look_up(host: str) -> list[str]:
    """The host's addresses, in the system's order of preference. It blocks."""
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except socket.gaierror as error:
        raise socket.gaierror(error.errno, f"cannot look up {host}: {error.strerror}") from None
    numeric = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # which keeps an IPv6 address's scope
    return list(dict.fromkeys(socket.getnameinfo(where, numeric)[0] for *_, where in found))


async def resolve(host: str) -> list[str]:
    """The host's addresses: the earlier ones while the name servers are slow, or do not answer."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    try:
        async with asyncio.timeout(FRESH_S if host in _answers else None):
            return await asyncio.wrap_future(_shared_lookup(host))
    except TimeoutError:
        return _answers[host]
    except socket.gaierror as error:
        if error.errno == socket.EAI_AGAIN and host in _answers:
            return _answers[host]
        raise


def family_of(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def _shared_lookup(host: str) -> Future[list[str]]:
    """It has a thread of its own, since an event loop's pool would make names wait for each other."""
    lookup = _lookups.get(host)
    if lookup is None or lookup.done():
        lookup = _lookups[host] = Future()
        lookup.set_running_or_notify_cancel()  # so that one who gives up cannot cancel it
        try:
            threading.Thread(target=_run_lookup, args=(host, lookup), daemon=True).start()
        except RuntimeError as error:  # the container allows no more threads
            lookup.set_exception(socket.gaierror(socket.EAI_AGAIN, f"cannot look up {host}: {error}"))
    return lookup


def _run_lookup(host: str, lookup: Future[list[str]]) -> None:
    try:
        _answers[host] = look_up(host)
    except Exception as error:
        lookup.set_exception(error)
    else:
        lookup.set_result(_answers[host])
