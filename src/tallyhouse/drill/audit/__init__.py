"""Checks a drill's records against each promise. It shares no logic with the server."""
