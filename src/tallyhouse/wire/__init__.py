"""What goes over sockets: frames and the messages of each protocol."""
