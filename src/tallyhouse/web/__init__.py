"""The HTTP API, the dashboard, metrics and health checks. They run in the front's process."""
