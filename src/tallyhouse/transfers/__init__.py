"""Moves large values between users' programs and the object store.

All of it blocks, on a thread that carries no heartbeats. It needs only the standard library, since nodes sign
the URLs. `spilling` decides what goes, `store` moves it, `cache` keeps it on this machine, and `blobs` is
what a `Blob` calls.
"""
