"""How a round seals: each result's outcome, the closing rule, and the combined value."""
