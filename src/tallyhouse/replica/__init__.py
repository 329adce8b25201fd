"""The process that hosts one replica of the catalog or of a shard."""
