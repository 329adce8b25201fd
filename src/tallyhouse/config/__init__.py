"""Settings, profiles, tokens and certificates: what is read from files before anything runs."""
