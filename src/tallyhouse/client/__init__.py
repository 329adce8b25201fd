"""The library for drivers and readers. Its logic is async, and `sync` wraps it."""
