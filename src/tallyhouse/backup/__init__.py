"""Online backups, and new clusters made from them."""
