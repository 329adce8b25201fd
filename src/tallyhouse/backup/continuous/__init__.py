"""A backup that follows its cluster, in a bucket or a folder.

    backup.json     whose it is. It never changes.
    status.json     who is writing, and how far they have come
    segments/N      what has changed, in the backup file's framing. Each is written once, in order.
    objects/ID      its own copy of each stored object

Every two seconds a **pass** reads each shard's new history, and the changes in its jobs. It ends in a
**point**, to which the backup can be restored. The segments up to a point add up to the parts of a backup
file, which are then checked and restored as any other's are.
"""
