"""What the log keeps for choosing among a handler's versions."""
