"""Drills: a real cluster, a synthetic fleet, planned faults, and an audit of every promise."""
