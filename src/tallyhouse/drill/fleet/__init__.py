"""The synthetic fleet: thousands of workers in a process, each on the real protocol core."""
