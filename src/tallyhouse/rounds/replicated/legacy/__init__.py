"""What only old formats need. Their logs and snapshots must still give just the state that they gave."""
