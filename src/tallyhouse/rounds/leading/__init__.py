"""What only a shard's leader holds. None of it is stored: a new leader rebuilds it from gateways' reports."""
