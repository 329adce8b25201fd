"""The process that clients talk to, one for each node."""
