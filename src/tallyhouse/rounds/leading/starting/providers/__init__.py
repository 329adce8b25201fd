"""What a throttle learns of the service behind a handler."""
