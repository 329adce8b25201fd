"""What lets two releases share a cluster: see docs/contributing/changing-formats.md."""
