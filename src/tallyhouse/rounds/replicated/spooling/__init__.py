"""The part of a long queue that waits on disk."""
