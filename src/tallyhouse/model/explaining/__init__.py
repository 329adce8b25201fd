"""Accounts for a round's seats to a user, before its seal and after."""
