"""Takes credentials out of text before it leaves the worker, since a seal keeps its errors for good.

Here are those that this process knows by value. `aggregates.credentials` finds others by their shape.
"""

import base64
import json
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice, pairwise, takewhile
from urllib.parse import quote, quote_plus, unquote

from tallyhouse.aggregates.credentials import URL_PASSWORD, key_spans, looks_random, without_credentials
from tallyhouse.aggregates.quoting import SEARCHED_BYTES, marked_private

SHORTEST_CHARS = 6  # a shorter value would match ordinary words and numbers
_SHORTEST_PART_CHARS = 16  # of a value that is a list of keys, a header, a URL or a JSON document
_ESCAPES = 3  # one upon another, as for a key in a JSON body, in a dict, in an exception's repr
_END_CHARS = 12  # of a key, by which it is known in a message that has cut it short

# These are matched against a name in upper case, with "_" between its words and around it.
_SECRET_WORD = (
    r"(?:_(?:KEYS?|TOKENS?|PASS|PW|PAT|CREDS|AUTH|BEARER|COOKIE|JWT)|\w_PWD"
    r"|(?:API|ACCESS|SECRET|PRIVATE|AUTH)(?:KEYS?|TOKEN)|SECRETS?|PASS(?:WORD|WD|PHRASE)|CREDENTIALS?"
    r"|AUTHORIZATION)_"
)
_HINTS_AT_SECRET = re.compile(rf"{_SECRET_WORD}|(?:KEY|TOKEN|PASS|_DSN|_WEBHOOK)_")
_NAMES_SECRET = re.compile(rf"{_SECRET_WORD}(?:\d+_)?$|_(?:API_?KEY|SECRET_KEY|PASSWORD|(?:API|AUTH)_TOKEN)_")
_NAMES_SETTING = re.compile(
    r"_(?:FILE|PATH|DIR|SOCK|NAME|HEADER|ENV|VAR|FIELD|URL|HOST|MODE|TYPE|LENGTH|LIMIT|TTL)_$"
    r"|TOKENS_$|^_MAX_|^_KEY_$"
    r"|_(?:EOS|BOS|PAD|UNK|SEP|MASK|CLS|STOP|START|END|YES|NO)_TOKEN_$"
    r"|_(?:SORT|PRIMARY|PARTITION|CACHE|ANSWER|LABEL|INPUT|OUTPUT|TEXT|PROMPT|SCORE|ID|PUBLIC)_KEYS?_$"
)
_PATH = re.compile(r"[~.]{0,2}/[\w.-]+(?:/[\w.-]*)*")
# One run, with capitals or digits after small letters. A short key of this form can pass for words by chance.
_MIXED = re.compile(r"(?=.*(?:[a-z][A-Z0-9]|[A-Z]{2}[a-z0-9]|[0-9][A-Za-z]))[A-Za-z0-9]{10,}")
_PART = re.compile(r"[\w+=.~-]+")
_KEY_LINE = re.compile(r"\s*[A-Za-z0-9+/=]*\s*")

Known = dict[str, Sequence[str]]  # each spelling of a secret, with the texts that give it away

_known: Known = {}
_environ = os.environ  # a program may bind that name to a copy
_environment: dict[bytes, bytes] = {}  # as it was when it was last learnt from
_copy: dict[str, str] = {}  # and so for such a copy


def add_secret(value: str) -> None:
    """Remove this value from all text that leaves the process from now on."""
    value = value.strip()
    if len(value) < SHORTEST_CHARS:
        return
    raw = os.fsencode(value)
    spellings = {value}
    for _ in range(_ESCAPES):
        spellings |= {escaped for spelling in spellings for escaped in _escaped(spelling)}
    spellings.add(base64.b64encode(raw).decode().rstrip("="))
    _known.update({spelling: (spelling,) for spelling in spellings if spelling not in _known})
    _add_random_parts(value)


def remember_environment() -> None:
    """Learn the environment's secrets as they are now. A program may later unset them and still use them."""
    global _environment, _copy
    if os.environ is not _environ and (copy := dict(os.environ)) != _copy:
        for setting, text in copy.items():
            _remember_setting(str(setting), str(text))
        _copy = copy
    current = _environ._data  # type: ignore[attr-defined]  # reading `environ` costs more than a whole task
    if current != _environment:
        variables = current.copy()
        for name, value in variables.items():
            _remember_setting(os.fsdecode(name), os.fsdecode(value))
        _environment = variables


def remember_arguments(argv: Sequence[str]) -> None:
    """Learn the secrets in a command line: `--api-key VALUE`, `--api-key=VALUE` or `API_KEY=VALUE`."""
    for before, argument in pairwise(argv):
        name, _, value = argument.partition("=")
        if re.fullmatch(r"[\w-]+", name):
            _remember_setting(name, value)
        if not argument.startswith("--"):
            _remember_setting(before if re.fullmatch(r"--[\w-]+", before) else "", argument)


def known_since(count: int) -> Known:
    """What this process has learnt since it knew `count` spellings, for another process to `learn`."""
    return dict(islice(_known.copy().items(), count, None)) if len(_known) > count else {}


def learn(known: Known) -> None:
    _known.update(known)


def holds_known(text: str) -> bool:
    remember_environment()
    return any(_known_spans(text))


def redact(text: str, start: int = 0, end: int | None = None) -> str:
    """`text[start:end]`, with a mark in place of each credential that is even partly in it."""
    remember_environment()
    return without_credentials(text, start, end, also=_known_spans)


def redact_lines(lines: Iterable[str]) -> Iterator[str]:
    """The same for a log, line by line. Only a private key runs over several."""
    in_key = False
    for line in lines:
        if in_key and _KEY_LINE.fullmatch(line):
            continue
        in_key = line.rstrip().endswith("PRIVATE KEY-----") and "-----END" not in line
        body = line.rstrip("\n")
        yield redact(body) + line[len(body) :]


def safe_to_refuse(blob: bytes) -> bytes:
    """An encoded value, marked as private if it holds a credential that the leader could not find."""
    if not SHORTEST_CHARS < len(blob) <= SEARCHED_BYTES:
        return blob
    remember_environment()
    text = blob.decode(errors="replace")
    if not (spans := list(_known_spans(text))):
        return blob
    found_by_shape = {at for span in key_spans(text) for at in range(*span)}
    return blob if all(found_by_shape.issuperset(range(*span)) for span in spans) else marked_private(blob)


def _escaped(text: str) -> set[str]:
    """As Python, JSON or a URL would show it. Which quotes a repr escapes depends on the rest of its text."""
    raw, as_json = os.fsencode(text), json.dumps(text)[1:-1]
    reprs = {repr(text)[1:-1], repr(f'{text}"')[1:-2], repr(raw)[2:-1], repr(raw + b'"')[2:-2]}
    for_html = re.sub("[<>&]", lambda found: f"\\u{ord(found[0]):04x}", json.dumps(text, ensure_ascii=False))
    jsons = {as_json, as_json.replace("/", "\\/"), json.dumps(text, ensure_ascii=False)[1:-1], for_html[1:-1]}
    return {*reprs, *jsons, quote(raw), quote(raw, safe=""), quote_plus(raw)}


def _remember_setting(name: str, value: str) -> None:
    """A name such as JUDGE_KEY is believed. One such as TOKEN_FOR_JUDGE needs a value that looks random."""
    words = f"_{re.sub(r'[^A-Z0-9]+', '_', name.upper()).strip('_')}_"
    is_path = bool(_PATH.fullmatch(value)) and (not looks_random(value) or os.path.exists(value))
    if _NAMES_SECRET.search(words) and not _NAMES_SETTING.search(words) and not is_path:
        add_secret(value)
    elif _HINTS_AT_SECRET.search(words) and not is_path:
        is_mixed = _MIXED.fullmatch(value) and not _NAMES_SETTING.search(words)
        if (is_mixed or looks_random(value)) and not re.search(r"://|\s", value):
            add_secret(value)
        _add_random_parts(value)
    for password in re.findall(URL_PASSWORD, value):
        add_secret(unquote(password))


def _add_random_parts(value: str) -> None:
    for part in _PART.findall(value):
        if len(part) >= _SHORTEST_PART_CHARS and looks_random(part):
            _known[part] = (part, *filter(looks_random, [part[:_END_CHARS], part[-_END_CHARS:]]))


def _known_spans(text: str) -> Iterator[tuple[int, int]]:
    for secret, clues in _known.copy().items():  # other threads add to it
        for clue in clues:
            at = text.find(clue)
            while at >= 0:
                yield _stretch_around(text, at, secret, secret.index(clue))
                at = text.find(clue, at + len(clue))


def _stretch_around(text: str, at: int, secret: str, offset: int) -> tuple[int, int]:
    """As much of the text as is the secret's, given that `text[at]` is `secret[offset]`."""
    before = _common_chars(text[max(0, at - offset) : at][::-1], secret[:offset][::-1])
    after = _common_chars(text[at : at + len(secret) - offset], secret[offset:])
    return at - before, at + after


def _common_chars(one: str, other: str) -> int:
    return sum(takewhile(bool, map(str.__eq__, one, other)))


remember_environment()
