"""The log's usual write, with its mark, in one call.

From Python they are a dozen calls, which cost a third more CPU: see journal/entry-cost.md.
"""

def append_and_mark(
    path: str, offset: int, header: bytes, body: bytes, mark_path: str, mark: bytes, /
) -> bool:
    """Write to a file that exists and sync it, or raise OSError. Only then overwrite the mark's file.

    Returns False, with the mark as it was, unless that file is there, is this user's and has no other name.
    """
