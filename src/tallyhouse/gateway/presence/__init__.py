"""Who is alive: a gateway's workers and relays, from their greeting to the end of their leases."""
