"""A node's process for large values. The shards decide what is kept: see rounds/replicated/objects.

It signs URLs, confirms uploads and deletes what has been swept. Only for a folder does it carry the bytes.
"""
