"""Which round starts: schedules, queued inputs, rates and overload."""
