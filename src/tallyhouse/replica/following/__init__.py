"""A leader's work for following jobs. rounds/replicated/following has the design."""
