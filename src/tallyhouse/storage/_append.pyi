"""The log's usual write, with its mark, on a thread that never needs the interpreter."""

from typing import final

@final
class Appender:
    """It does one write at a time."""

    def serve(self) -> None:
        """Do each write that is begun, until `stop`. Call it on a thread of its own."""

    def stop(self) -> None: ...
    def fileno(self) -> int:
        """A descriptor that is readable once the write has ended."""

    def begin(
        self,
        path: str,
        offset: int,
        header: bytes,
        body: bytes,
        uncache: bool,
        mark_path: str,
        mark: bytes,
        /,
    ) -> None:
        """Write to a file that exists, and sync it. Only then overwrite the mark's file."""

    def finish(self) -> bool:
        """Wait for the write, and return whether all of that was done.

        The mark is left as it was unless its file is there, is this user's and has no other name.
        """
