"""Who is alive: a leader's gateways, the workers behind them, and how far it can trust what it has heard."""
