"""Raft with recovery from old and empty disks, as a pure core. docs/recovery.md argues its safety."""
