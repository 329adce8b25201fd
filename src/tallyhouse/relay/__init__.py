"""A relay: one machine's workers on one link to a gateway."""
