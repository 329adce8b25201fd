"""What goes over sockets: frames, values and the messages of each protocol."""
