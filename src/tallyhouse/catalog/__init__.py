"""The catalog: job names, tokens and the shape of the cluster, as a pure replicated state machine."""
