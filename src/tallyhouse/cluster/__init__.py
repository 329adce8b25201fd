"""How one process of a node reaches the others."""
