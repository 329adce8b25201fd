"""Records that every part agrees on: jobs, seals, outcomes and the view of the cluster."""
