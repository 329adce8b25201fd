"""A shard: its replicated state machine and the leader that drives it. No I/O."""
