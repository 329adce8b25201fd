"""Every error that Tallyhouse raises. They cross the wire by class name."""

import re

_SIGNED = re.compile(r"(th[12]\.(?:[\w*-]{0,80}\.){3,5})[0-9a-f]{16,}")  # a token: see config/tokens.py
_PRIVATE_KEY = re.compile(r"(BEGIN [A-Z ]{0,20}PRIVATE KEY-----)[^-]+")


def without_secrets(text: str) -> str:
    """A token's claims stay, to show which one it is."""
    return _PRIVATE_KEY.sub(r"\1[hidden]", _SIGNED.sub(r"\1[hidden]", text))


class TallyhouseError(Exception):
    """Base of all errors. The message says what happened and what to do."""

    def __init__(self, *args: object) -> None:
        """A message may quote an argument or a setting, into which someone has pasted a secret."""
        super().__init__(*(without_secrets(each) if isinstance(each, str) else each for each in args))


class Invalid(TallyhouseError, ValueError):
    """A bad argument, setting or file. Retrying cannot help."""


class TooLarge(Invalid):
    """Input past a stated limit."""


class ProtocolError(TallyhouseError):
    """The peer broke the wire protocol, or speaks another version of it."""


class Unauthorized(TallyhouseError):
    """The token is wrong, revoked, or lacks the role."""


class Forbidden(Unauthorized):
    """The token is good, but does not allow that team or priority."""


class Unavailable(TallyhouseError):
    """No answer can be had just now. The same call is safe to repeat."""


class NotLeader(Unavailable):
    """This replica does not lead its group."""


class Stale(TallyhouseError):
    """The call is older than what it would overwrite. Its caller, if it still waits, makes it afresh."""


class Overloaded(TallyhouseError):
    """New work was refused for lack of capacity or disk. Nothing was changed."""


class NotFound(TallyhouseError, LookupError):
    """No such job, round or node."""


class Conflict(TallyhouseError):
    """The call disagrees with what is already there."""


class JobClosed(Conflict):
    """The job opens no more rounds."""


class Cancelled(TallyhouseError):
    """Someone withdrew an input that `map` was waiting for."""


class Expired(TallyhouseError):
    """The round, or its contributor list, is past the job's retention."""


class Damaged(TallyhouseError):
    """A stored object is missing, or is not what was uploaded."""


class ShortRound(TallyhouseError):
    """The round sealed under its floor, so its value is not to be trusted."""


def by_name(name: str) -> type[TallyhouseError]:
    """The class for an error that came over the wire."""
    found = globals().get(name)
    return found if isinstance(found, type) and issubclass(found, TallyhouseError) else TallyhouseError
