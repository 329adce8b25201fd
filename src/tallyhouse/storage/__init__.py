"""What a replica keeps on disk: its log, its snapshot, the mark that proves them current, and history."""
