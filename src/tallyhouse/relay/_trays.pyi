"""A relay's side of its workers' trays: see wire/transport/tray.py."""

class Trays:
    """By connection number, of which there are `size`."""

    def __new__(cls, size: int, /) -> Trays: ...
    def attach(self, number: int, descriptor: int, /) -> bool:
        """Before any of the connection's bytes are merged. False unless it is a page that cannot shrink."""

    def detach(self, number: int, /) -> bytes:
        """Returns what was left in its tray, if it had one."""

    def watch(self, is_watched: bool, /) -> None:
        """Tell workers, and those to come, whether they may use their trays."""

    def merge(self, table: bytes, data: bytes, /) -> tuple[bytes, bytes]:
        """Takes the fields of the Spans just read from sockets, and puts each tray's bytes before its own."""
