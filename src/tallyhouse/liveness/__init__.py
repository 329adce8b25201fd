"""Who is alive: the failure detector and the live count. No I/O."""
