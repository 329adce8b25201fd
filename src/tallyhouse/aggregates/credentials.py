"""Finds credentials in text by their shape, or by the words before them. A seal keeps its errors for good.

A worker adds the credentials that it knows by value. A shard's leader searches again, since it words refused
values itself and hears from workers in any language. Text is searched before it is cut to length, because
half a key no longer looks like one.

Words such as "token" and "key" are everyday ones in work with models, so they count only before a value that
is no word. A name such as "password" or "api_key" counts before any value that is not prose or code.
"""

import base64
import re
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

MARK = "[redacted]"
_CONTEXT_CHARS = 8192  # searched on each side of a cut; more than the longest private key
LEADER_CONTEXT_CHARS = 1024  # all that a leader has time for, which is more than any other key

Spans = Iterable[tuple[int, int]]

_RUN = re.compile(r"[A-Za-z0-9]{8,}")
_WORDS = re.compile(
    r"(?:[A-Z]?[a-z]{2,15}(?![a-z])|[A-Z]{2,15}(?=[A-Z][a-z]|[0-9]|$))++(?:[0-9]{1,4}[A-Za-z]?)?|[0-9]{1,15}"
)
_UUID = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}", re.IGNORECASE)
_HEXADECIMAL = re.compile(r"[0-9a-f-]+", re.IGNORECASE)
_PLACEHOLDER = re.compile(
    r"(?:(?i:bearer|basic|token) ?)?(?:\$?\{.*\}|<.*>|\$\w+|%s|[*.]*|[A-Z]+(?:_[A-Z]+)+)"
    r"|(?i:none|null|true|false|str|required|missing|invalid|expired|incorrect|empty|denied|failed)\.?"
)
_CODE = re.compile(r"[A-Za-z_.]+(?:[\[(].*|[,)]+:?)")


def looks_random(text: str) -> bool:
    """Whether some stretch of it is neither a number nor words, as `ResNet152` and `20240806` are."""
    return any(not _WORDS.fullmatch(run) for run in _RUN.findall(text)) or bool(_UUID.search(text))


def _is_random_but_no_hash(value: str) -> bool:
    return looks_random(value) and not _HEXADECIMAL.fullmatch(value)


def _is_value(value: str) -> bool:
    return not _PLACEHOLDER.fullmatch(value)


def _is_literal(value: str) -> bool:
    """A traceback shows source, such as `connect(password=settings.password)`."""
    return _is_value(value) and not _CODE.fullmatch(value)


def _is_no_word(value: str) -> bool:
    return looks_random(value) or bool(re.search(r"[A-Za-z][0-9]|-[0-9]{3}", value) and _is_literal(value))


def _is_no_phrase(value: str) -> bool:
    return looks_random(value) or bool(re.search(r"[A-Z0-9]", value))


def _is_login(value: str) -> bool:
    """HTTP's basic scheme has NAME:PASSWORD in base64."""
    try:
        return b":" in base64.b64decode(value, validate=True) or looks_random(value)
    except ValueError:
        return looks_random(value)


class _Rule(NamedTuple):
    cues: tuple[str, ...]  # a match starts with one of these, in any case. To try only there is much quicker.
    pattern: str  # with a group named "secret"
    holds: Callable[[str], bool] = bool  # whether that group is a credential


_START = r"(?:(?<![A-Za-z0-9])|(?<=\\[nrt])|(?<=\\x\w\w)|(?<=\\u\w{4})|(?<=%[0-9A-F]{2}))"


def _prefixed(prefixes: str, rest: str, holds: Callable[[str], bool] = looks_random) -> _Rule:
    choice = "|".join(map(re.escape, prefixes.split()))
    return _Rule(tuple(prefixes.lower().split()), rf"{_START}(?P<secret>(?:{choice}){rest})", holds)


_KEYS = (
    _prefixed("th1.", r"[\w-]+\.\w+\.[\w-]+\.[0-9a-f]+", bool),  # a Tallyhouse token,
    _prefixed("th2.", r"[\w-]+\.\w+\.[\w-]+\.[\w*-]*\.[\d-]*\.[0-9a-f]+", bool),  # and one with a team
    _prefixed("sk- glpat- xoxb- xoxp- xoxa- xoxr- xoxs- xapp-", r"[\w-]{16,}", _is_no_phrase),
    _prefixed("xai- pplx- nvapi- pypi-", r"[\w-]{16,}"),  # the names of models and packages start so too
    _prefixed("sk_live_ sk_test_ rk_live_ rk_test_ hf_ gsk_ r8_ npm_ whsec_", r"\w{16,}"),
    _prefixed("ghp_ gho_ ghu_ ghs_ ghr_ github_pat_", r"\w{16,}"),
    _prefixed("AKIA ASIA", r"[A-Z0-9]{16}", bool),
    _prefixed("AIza ya29.", r"[\w.-]{30,}", bool),
    _prefixed("eyJ", r"[\w-]{8,}\.[\w-]{8,}\.[\w-]*", bool),  # a JSON Web Token
)

URL_PASSWORD = r"://[^\s:/@]{0,256}:(?![0-9]{1,5}[/?,])(?P<secret>[^\s\"'<>]{1,1024})@"
_HEADERS = ("authorization", "cookie")
_HEADER = r"(?i:authorization|cookie)"
_PASSWORDS = ("passw", "passphrase", ";pwd", "_pwd")
_PASSWORD = r"(?i:password|passwd|passphrase|[;_]pwd)"
_NAMES = (
    "api", "acc", "secret", "-secret", "_secret", "private", "subscription", "auth", "bearer", "refresh",
    "session", "security", "hf",
)  # fmt: skip
_NAME = (
    r"(?i:api[-_ ]?key|(?:access|account|secret|private|subscription|auth)[-_]?key|[-_]secret"
    r"|(?:access|api|auth|bearer|refresh|session|security|hf|private)[-_]?token)"
)
_EVERYDAY_NAMES = ("token", "secret", "credential", "signature")
_EVERYDAY_NAME = r"(?i:token|secret|credentials?|signature)"
_QUOTE = r"\\?[\"']"
_IS = rf"(?:{_QUOTE})? ?[:=] ?"  # as in a header, JSON or a repr
_PAIRED = rf"{_QUOTE}, ?"  # as in a list of headers, and also in a list of names
_SAID = rf"(?: provided| is)?(?:{_IS}|{_PAIRED}| )(?:b?{_QUOTE})?"
_QUOTED = rf"b?(?P<quote>{_QUOTE})(?P<secret>(?:\\.|(?!(?P=quote))[^\n]){{3,}}?)(?:(?P=quote)|$)"
_BARE = r"(?!b?\\?[\"'])(?P<secret>[^\s&;\"']+)"
_WORD = r"(?P<secret>[\w~+/%-][\w.~+/=%-]{6,}[\w=])"

_PLACES = (
    _Rule(("-----begin",), r"-----BEGIN [A-Z ]{0,20}PRIVATE KEY-----(?P<secret>(?s:.*?))(?:-----END|\Z)"),
    _Rule(("://",), URL_PASSWORD, _is_value),
    _Rule(("://",), r"://(?P<secret>[\w.~%-]{20,1024})@", looks_random),  # a token in place of a user's name
    _Rule(_HEADERS, rf"{_HEADER}{_IS}{_QUOTED}", _is_value),
    _Rule(_HEADERS, rf"{_HEADER}{_PAIRED}{_QUOTED}", _is_no_word),
    _Rule(_HEADERS, rf"{_HEADER}: ?(?P<secret>(?:\w+ )?[^\s\"']+)", _is_no_word),
    _Rule(_HEADERS, r"(?i:authorization: ?(?:bearer|basic|token) )(?P<secret>[^\s\"']{12,})", _is_value),
    _Rule(_HEADERS, r"(?i:cookie): ?(?P<secret>[\w.-]+=[^\r\n]+)"),
    _Rule(("bearer",), rf"(?i:bearer) {_WORD}", _is_no_word),
    _Rule(("basic",), rf"(?i:basic) {_WORD}", _is_login),
    _Rule(_NAMES + _PASSWORDS, rf"(?:{_NAME}|{_PASSWORD}){_IS}{_QUOTED}", _is_value),
    _Rule(_NAMES + _PASSWORDS, rf"(?:{_NAME}|{_PASSWORD})={_BARE}", _is_literal),
    _Rule(_NAMES + _PASSWORDS, rf"(?:{_NAME}|{_PASSWORD}){_SAID}{_WORD}", _is_no_word),
    _Rule(_PASSWORDS, rf"{_PASSWORD}: {_BARE}", _is_no_word),
    _Rule((*_PASSWORDS, "x-api-key"), rf"(?:{_PASSWORD}|(?i:x-api-key)): {_BARE}$", _is_literal),
    _Rule(_EVERYDAY_NAMES, rf"{_EVERYDAY_NAME}{_IS}(?:b?{_QUOTE})?{_WORD}", _is_no_word),
    _Rule(_EVERYDAY_NAMES, rf"{_EVERYDAY_NAME}{_SAID}{_WORD}", looks_random),
    _Rule(("key",), rf"\b(?i:key){_SAID}(?=\S{{20}}){_WORD}", _is_random_but_no_hash),  # rounds have keys too
    _Rule(("?", "&"), rf"[?&](?i:key|sig|auth)={_BARE}", looks_random),
)
_PATTERNS = {rule: re.compile(rule.pattern, re.MULTILINE) for rule in _KEYS + _PLACES}


def key_spans(text: str) -> Spans:
    """Where it has keys of well-known shapes. These are found whatever words surround them."""
    return _spans(text, _KEYS)


def without_credentials(
    text: str, start: int = 0, end: int | None = None, also: Callable[[str], Spans] = lambda _: ()
) -> str:
    """`text[start:end]`, with a mark in place of each credential that is even partly in it."""
    end = len(text) if end is None else min(end, len(text))
    offset = max(0, start - _CONTEXT_CHARS)
    searched = text[offset : end + _CONTEXT_CHARS]
    pieces: list[str] = []
    at = start
    for first, last in sorted([*_spans(searched, _PATTERNS), *also(searched)]):
        first, last = first + offset, last + offset
        if first >= end or last <= at:
            continue
        if first > at or not pieces:
            pieces += [text[at:first], MARK]
        at = last
    return "".join(pieces) + text[at:end]


def _spans(text: str, rules: Iterable[_Rule]) -> Iterator[tuple[int, int]]:
    lowered = text.encode("ascii", "replace").lower().decode()  # unlike `text.lower()`, it keeps the length
    for rule in rules:
        for cue in rule.cues:
            at = lowered.find(cue)
            while at >= 0:
                match = _PATTERNS[rule].match(text, at)
                if match and rule.holds(match["secret"]):
                    yield match.span("secret")
                at = lowered.find(cue, match.end() if match else at + 1)
