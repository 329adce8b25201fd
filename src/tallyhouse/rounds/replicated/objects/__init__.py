"""Which stored objects a shard's jobs need. The bytes are in the store, and only this says that they may go.

    leased      its name is logged before any URL for it exists, and it is in `Job.objects`
    whole       a node has seen it in the store, so values may name it
    pinned      a logged input or result names it
    released    its rounds and leases have ended, so it leaves memory. If it was pinned, it has a record in
                history, which expires with the last seal that needs it.
    swept       it is in neither place, and an entry has said so. Only then are its bytes deleted.

A value is accepted only while each of its objects is whole and in memory. The leader first brings back any
that have been released. That and a sweep both rest on a look at history, so each names the shard's **turn**
from before its look, and is refused if a release or a sweep has come since.
"""
