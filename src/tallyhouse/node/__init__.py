"""Runs a node as a family of processes, and a whole cluster on one machine."""
