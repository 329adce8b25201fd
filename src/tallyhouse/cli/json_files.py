"""Reads JSON and JSON Lines into records, and refuses to take a wrapper around many records for one."""

import json
import re
import shlex
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from tallyhouse import values
from tallyhouse.cli.headers import is_prose, is_usual_name
from tallyhouse.cli.records import Record, numbered
from tallyhouse.errors import Invalid
from tallyhouse.text import counted
from tallyhouse.values import shown

TOP, EVERY = ".", "*"  # in the path that --records takes
MANY_TEXTS = 10  # more than a question has choices
MANY_LINES = 100  # more than there would be files, if those were joined

Steps = tuple[str, ...]

_SPACE = re.compile(r"[ \t\r\n]*")
_LINE_END = re.compile(r"[ \t]*(?:[\r\n]|\Z)")
_SETS = {
    "data",
    "examples",
    "inputs",
    "items",
    "prompts",
    "questions",
    "records",
    "results",
    "rows",
    "test",
    "train",
}
_ABOUT_A_SET = {"date", "description", "name", "source", "split", "status", "title"}
_SEND_AS_ONE = "or --format jsonl to send it as one input"


class JsonValue(NamedTuple):
    first_line: int
    last_line: int
    value: Any


def json_values(text: str, line: int = 1) -> Iterator[JsonValue]:
    """Values that each start on a new line: JSON Lines, one JSON document, or what `jq` prints."""
    lines_before, end = line - 1, 0
    while (start := _skip_space(text, end)) < len(text):
        first_line = line + text.count("\n", end, start)
        try:
            value, end = values.JSON.raw_decode(text, start)
        except (ValueError, RecursionError) as error:
            if isinstance(error, json.JSONDecodeError):
                error.lineno += lines_before
            names_its_line = isinstance(error, json.JSONDecodeError) and error.lineno == first_line
            place = "" if names_its_line else f"line {first_line}: "
            raise Invalid(place + values.json_fault(error)) from None
        is_one_line = text.find("\n", start, end) < 0  # which is many times quicker than a count
        line = first_line if is_one_line else first_line + text.count("\n", start, end)
        if not _LINE_END.match(text, end):
            value_text, rest = text[start:end], text[end : end + 30]
            raise Invalid(f"line {line}: found {rest!r} after the JSON value {shown(value_text)}")
        yield JsonValue(first_line, line, value)


def _skip_space(text: str, position: int) -> int:
    space = _SPACE.match(text, position)
    assert space
    return space.end()


def each_value(text: str, line: int = 1) -> list[Record]:
    return _one_each(list(json_values(text, line)))


def _one_each(found: list[JsonValue]) -> list[Record]:
    return [Record(f"line {each.first_line}", each.value) for each in found]


def json_records(text: str, is_document: bool, is_lines: bool) -> list[Record]:
    """Each value is a record, unless the file is one value that holds the records.

    The flags say whether it is named as JSON, or as JSON Lines.
    """
    found = list(json_values(text))
    if len(found) == 1:
        ((first_line, last_line, value),) = found
        is_document = is_document or last_line > first_line
        if is_document and isinstance(value, list):
            _check_items(value)
            return numbered("item", value)
        _check_is_one_record(value, is_document)
    elif found:
        is_indented = any(each.last_line > each.first_line for each in found)
        if is_indented or not is_lines:
            _check_not_joined(found, is_indented or (is_document and len(found) < MANY_LINES))
    return _one_each(found)


def _check_not_joined(found: list[JsonValue], are_documents: bool) -> None:
    """Refuse files that were joined end to end, each with its records in an array or a wrapper."""
    for (line, _, value), other in zip(found[:MANY_TEXTS], found[1:] + found[:1], strict=False):
        if isinstance(value, list):
            is_chat = _is_list_of_objects(value) and not _is_list_of_records(value)
            paths: list[Steps] = [()] * (_is_list_of_records(value) or (are_documents and not is_chat))
        else:
            paths = [
                path
                for path, members in _collections(value, ())
                if _wraps(value, path, members, other.value, len(found))
            ]
        if paths:
            raise Invalid(
                f"line {line}: {shown(value)} is one of {len(found):,} JSON values, and may wrap records. "
                f"Give {_option(paths[0])} to send the records in each, or --format jsonl to send each whole"
            )


def _wraps(value: dict[str, Any], path: Steps, members: Any, other: Any, count: int) -> bool:
    """One of many values is likely to be a record with a list, so it takes more signs than a lone one."""
    if not path:  # records have the same fields, and maps have different ids
        return isinstance(other, dict) and _may_be_records(members) and not value.keys() & other.keys()
    has_own_fields = any(is_usual_name(name) for name in value.keys() - {path[0]} - _ABOUT_A_SET)
    if has_own_fields or not _seem_records(members):
        return False
    return path[-1].lower() in _SETS or (count < len(members) and _is_list_of_records(members))


def _check_items(items: list[Any]) -> None:
    """Refuse an array whose records lie deeper: in its only item, or in the lists that are its items."""
    if len(items) == 1:
        paths = [path for path, members in _collections(items[0], (EVERY,)) if _seem_records(members)]
    else:
        paths = [(EVERY,)] if items and all(map(_is_list_of_records, items)) else []
    if paths:
        raise Invalid(
            f"its array seems to wrap the records. Give {_option(paths[0])} to send those, "
            f"or {_option(())} to send its {counted(len(items), 'item')}"
        )


def _check_is_one_record(value: Any, is_document: bool) -> None:
    """A line of JSON Lines is a record unless it plainly holds many. A document must plainly be one."""
    if isinstance(value, list) and (_seem_records(value) or _is_list_of_objects(value)):
        raise Invalid(
            f"it is one JSON array, {shown(value)}. Give --format json to send each item, {_SEND_AS_ONE}"
        )
    if not isinstance(value, dict):
        return
    may_be_records = _may_be_records if is_document else _seem_records
    found = {path: len(members) for path, members in _collections(value, ()) if may_be_records(members)}
    if not found:
        return
    path = max(found, key=found.__getitem__)
    by_column = all(isinstance(member, dict | list) for member in value.values())
    raise Invalid(
        f"it is one JSON object, {shown(value)}. Give {_option(path)} to send the "
        f"{counted(found[path], 'item')} there, {_SEND_AS_ONE}"
        + ('. If its members are columns, save it with orient="records"' if by_column else "")
    )


def _collections(value: Any, path: Steps) -> Iterator[tuple[Steps, Any]]:
    """Each list and object in a value with its path, outermost first. Only a list of one is looked into."""
    if isinstance(value, dict | list) and len(path) < values.MAX_DEPTH:
        yield path, value
        if isinstance(value, dict):
            for name, member in value.items():
                yield from _collections(member, (*path, name))
        elif len(value) == 1:
            yield from _collections(value[0], (*path, EVERY))


def _seem_records(members: dict[str, Any] | list[Any]) -> bool:
    if isinstance(members, dict) and not _is_map(members):
        return False
    items = list(members.values()) if isinstance(members, dict) else members
    by_text = isinstance(members, dict) and _are_texts(members)
    if len(items) >= MANY_TEXTS and (by_text or all(isinstance(item, str | list) for item in items)):
        return True
    return len(items) > 1 and _is_list_of_records(items)


def _may_be_records(members: dict[str, Any] | list[Any]) -> bool:
    if isinstance(members, dict):
        return _is_map(members) or (
            len(members) > 1 and all(isinstance(each, dict) for each in members.values())
        )
    return len(members) > 1 or _is_list_of_objects(members)


def _is_map(members: dict[str, Any]) -> bool:
    """Whether an object may map ids to records: its keys are numbered, or are not named as fields are."""
    if len(members) < 2:
        return False
    if 2 * sum(any(map(str.isdigit, name)) for name in members) > len(members) or _are_texts(members):
        return True
    kinds = {type(member) for member in members.values() if member is not None}
    unusual = sum(not is_usual_name(name) for name in members)
    is_uniform = len(kinds) == 1 and kinds <= {str, dict, list}
    if 2 * unusual > len(members):
        return is_uniform or len(members) >= MANY_TEXTS
    endings = {re.split(r"[\W_]", name)[-1] for name in members}  # as in cats_essay and dogs_essay
    return is_uniform and len(members) > 2 * len(endings)


def _are_texts(names: Collection[str]) -> bool:
    return 2 * sum(map(is_prose, names)) > len(names)


def _is_list_of_objects(value: object) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], dict)


def _is_list_of_records(value: Any) -> bool:
    """The messages of a chat are one input."""
    return _is_list_of_objects(value) and not {"role", "from"} & value[0].keys()


def _option(path: Steps) -> str:
    return f"--records {shlex.quote('.'.join(path) or TOP)}"


def records_at(text: str, path: str) -> list[Record]:
    """The items of the arrays, or the members of the objects, that a path such as `data.test` leads to."""
    records: list[Record] = []
    for line, _, value in json_values(text):
        try:
            for members in _follow(value, "" if path == TOP else path):
                if isinstance(members, dict):
                    _check_is_map(members, path)
                    records += (Record(f"item {name!r}", member, name) for name, member in members.items())
                else:
                    first = len(records) + 1
                    records += (Record(f"item {at}", item) for at, item in enumerate(members, first))
        except Invalid as error:
            raise Invalid(f"line {line}: {error}") from None
    return records


def _follow(value: Any, path: str) -> Iterator[dict[str, Any] | list[Any]]:
    if not isinstance(value, dict | list):
        raise Invalid(f"--records leads to {shown(value)}, which is not a list or an object")
    step, _, rest = path.partition(".")
    if not path:
        yield value
    elif step == EVERY:
        for member in value.values() if isinstance(value, dict) else value:
            yield from _follow(member, rest)
    elif isinstance(value, dict) and (names := [name for name in value if f"{path}.".startswith(f"{name}.")]):
        name = max(names, key=len)  # a name may have dots of its own
        yield from _follow(value[name], path[len(name) + 1 :])
    else:
        raise Invalid(f"there is no field {step!r} in {shown(value)}")


def _check_is_map(members: dict[str, Any], path: str) -> None:
    """Refuse a path that stops short of the records, at an object that wraps them in turn."""
    lists = [name for name, member in members.items() if isinstance(member, list) and member]
    if lists and (len(lists) < len(members) or len(lists) == 1 or _is_list_of_records(members[lists[0]])):
        deeper = (lists[0],) if path == TOP else (path, lists[0])
        raise Invalid(f"{_option((path,))} leads to an object that wraps a list. Give {_option(deeper)}")
