"""Connections: sockets, TLS, proxies and authenticated links. They carry any protocol's frames."""
