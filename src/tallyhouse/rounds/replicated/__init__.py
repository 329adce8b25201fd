"""What every replica of a shard holds: the log's entries, and the state that applying them gives."""
