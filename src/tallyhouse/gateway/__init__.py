"""Holds worker connections, judges their liveness and fills seats. Stores nothing."""
