"""Takes credentials out of text before it leaves the worker, since a seal keeps its errors for good.

A credential is found by its value, if this process knows it, or by its shape or the words around it.
Text is searched before it is cut to length, because half a key no longer looks like one.
"""

import base64
import json
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from urllib.parse import quote, quote_plus, unquote

MARK = "[redacted]"
SHORTEST_CHARS = 6  # a shorter value would match ordinary words and numbers
_SHORTEST_PART_CHARS = 16  # of a value that is a list of keys, a header or a JSON document
_CONTEXT_CHARS = 8192  # searched on each side of a cut; more than the longest private key

_SECRET_VARIABLE = re.compile(
    r"(KEYS?|TOKENS?|SECRETS?|PASS(WORD|WD|PHRASE)?|CREDENTIALS?|CREDS|AUTH(ORIZATION)?|BEARER|COOKIE"
    r"|_PWD|_PW|_PAT|JWT|DSN|WEBHOOK)(?![A-Z])(?!.*_(FILE|PATH|DIR|SOCK)$)",
    re.IGNORECASE,
)
_URL_PASSWORD = r"://[^\s:/@]{0,256}:(?P<secret>[^\s\"'<>]{1,1024})@"
_SECRET_FIELD = (
    r"(?:api[-_ ]?key|(?:access|account|secret|private|subscription|auth)[-_]?key"
    r"|secret|token|credentials?|signature)"
)
_PASSWORD_FIELD = r"(?:password|passwd|passphrase|pwd)"
_IS = r"\\?[\"']?(?: ?[:=] ?|(?<=[\"']), ?(?=b?\\?[\"']))"  # as in a header, JSON, a repr or a pair
_QUOTED = r"b?(?P<quote>\\?[\"'])(?P<secret>(?:\\.|(?!(?P=quote))[^\n]){3,}?)(?:(?P=quote)|$)"
_KEY_LINE = re.compile(r"\s*[A-Za-z0-9+/=]*\s*")

_KEY_SHAPES = (
    r"th1\.[\w-]+\.\w+\.[\w-]+\.[0-9a-f]+",  # a Tallyhouse token
    r"(?:sk|xai|pplx|nvapi|glpat|pypi|xox[a-z]|xapp)-[\w-]{16,}",
    r"(?:[sr]k_(?:live|test)|gh[pousr]|github_pat|hf|gsk|r8|npm|whsec)_(?=\w*[A-Z0-9])\w{16,}",
    r"(?:AKIA|ASIA)[A-Z0-9]{16}",
    r"(?:AIza|ya29\.)[\w.-]{30,}",
    r"eyJ[\w-]{8,}\.[\w-]{8,}\.[\w-]*",  # a JSON Web Token
)
_PATTERNS = [
    re.compile(pattern, re.MULTILINE)
    for pattern in (
        rf"(?:(?<![A-Za-z0-9])|(?<=\\[nrt])|(?<=%[0-9A-F]{{2}}))(?P<secret>{'|'.join(_KEY_SHAPES)})",
        r"-----BEGIN [A-Z ]{0,20}PRIVATE KEY-----(?P<secret>(?s:.*?))(?:-----END|\Z)",
        _URL_PASSWORD,
        r"://(?P<secret>[\w.~%-]{20,1024})@",  # a token in place of a user's name
        rf"(?i)(?:authorization|cookie){_IS}{_QUOTED}",
        r"(?i)(?:authorization|cookie): ?(?P<secret>[^\r\n]+)",
        r"(?i)\b(?:bearer|basic) (?=[a-z]*[0-9._~+/=-][\w=])(?P<secret>[\w.~+/=-]{12,})",
        rf"(?i)(?:{_SECRET_FIELD}|{_PASSWORD_FIELD}){_IS}{_QUOTED}",
        rf"(?i){_PASSWORD_FIELD}(?:=|: )(?P<secret>[^\s&;\"']+)",
        r"(?i)(?:api[-_]?key|-token): ?(?P<secret>[^\s\"']{6,})",
        rf"(?i){_SECRET_FIELD}(?: provided| is)?(?: ?[:=] ?| )(?=[a-z_.+/-]{{0,64}}[0-9])"
        r"(?P<secret>[\w.~+/=%-]{8,})",
        rf"(?i)[?&](?:key|sig|auth|[\w-]{{0,32}}{_SECRET_FIELD})=(?P<secret>[^\s&\"']+)",
    )
]

_known: set[str] = set()


def add_secret(value: str) -> None:
    """Remove this value from all text that leaves the process from now on."""
    _known.update(_spellings(value))


def remember_environment() -> None:
    """Learn the environment's secrets as they are now. A program may later unset them and still use them."""
    with suppress(KeyError):  # another thread has just unset a variable; what was learnt before still holds
        _known.update(_environment_secrets(tuple(os.environ.items())))


def redact(text: str, start: int = 0, end: int | None = None) -> str:
    """`text[start:end]`, with a mark in place of each credential that is even partly in it."""
    remember_environment()
    end = len(text) if end is None else min(end, len(text))
    offset = max(0, start - _CONTEXT_CHARS)
    pieces: list[str] = []
    at = start
    for first, last in sorted(_spans(text[offset : end + _CONTEXT_CHARS])):
        first, last = first + offset, last + offset
        if first >= end or last <= at:
            continue
        if first > at or not pieces:
            pieces += [text[at:first], MARK]
        at = last
    return "".join(pieces) + text[at:end]


def redact_lines(lines: Iterable[str]) -> Iterator[str]:
    """The same for a log, line by line. Only a private key runs over several."""
    in_key = False
    for line in lines:
        if in_key and _KEY_LINE.fullmatch(line):
            continue
        in_key = line.rstrip().endswith("PRIVATE KEY-----") and "-----END" not in line
        body = line.rstrip("\n")
        yield redact(body) + line[len(body) :]


def _spans(text: str) -> Iterator[tuple[int, int]]:
    for secret in _known.copy():  # other threads add to it
        at = text.find(secret)
        while at >= 0:
            yield at, at + len(secret)
            at = text.find(secret, at + len(secret))
    for pattern in _PATTERNS:
        for match in pattern.finditer(text):
            yield match.span("secret")


@lru_cache(maxsize=1)
def _environment_secrets(variables: Iterable[tuple[str, str]]) -> set[str]:
    secrets: set[str] = set()
    for name, value in variables:
        if _SECRET_VARIABLE.search(name) and not (name.upper().endswith("TOKENS") and value.isdigit()):
            secrets |= _spellings(value)
        for password in re.findall(_URL_PASSWORD, value):
            secrets |= _spellings(unquote(password))
    return secrets


def _spellings(value: str) -> set[str]:
    """The forms in which libraries quote a value, and its long parts."""
    value = value.strip()
    if len(value) < SHORTEST_CHARS:
        return set()
    raw = os.fsencode(value)
    escaped = {repr(value)[1:-1], repr(raw)[2:-1], json.dumps(value)[1:-1]}
    encoded = {quote(raw), quote(raw, safe=""), quote_plus(raw), base64.b64encode(raw).decode().rstrip("=")}
    parts = {part for part in re.split(r"[\s,;:\"']+", value) if len(part) >= _SHORTEST_PART_CHARS}
    return {value} | escaped | encoded | parts


remember_environment()
