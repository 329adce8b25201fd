"""A job's definition as command-line options."""

import ast
from collections.abc import Callable, Mapping
from typing import Any, TypeVar, get_args

import click
import msgspec

from tallyhouse import values
from tallyhouse.aggregates import Aggregate, Fields, coerce
from tallyhouse.errors import Invalid
from tallyhouse.model.job import JobSpec
from tallyhouse.model.stopping import Lead, StdErr, Until

F = TypeVar("F", bound=Callable[..., Any])
Amounts = Mapping[str, float | None]  # None removes one

_KINDS = {kind.__name__: kind for kind in get_args(Aggregate) if kind is not Fields}
_RULES: dict[str, Callable[[Any], Until]] = {"lead": Lead, "stderr": StdErr}
_HELP = {
    "fanout": "Workers to ask in each round.",
    "seats_per_worker": "The most seats of one round that a worker takes, each in a slot of its own.",
    "deadline": "Seconds from a round's start to its seal, at most.",
    "version": "Only workers whose handler has this version; '*' mixes versions. Default: one in each round.",
    "quorum": "Share of the live seats that closes a round.",
    "floor": "Share of the fan-out under which a round is short.",
    "every": "Start a round every so many seconds.",
    "late": "Which rounds late work may join.",
    "late_window": "Seconds past its round's deadline that late work is taken.",
    "late_share": "Late work in a round, as a share of the fan-out.",
    "close": "What closes a round. auto is its quorum, but a vote with no period also waits for its winner.",
    "grace": "Seconds that a round stays open once it has its quorum.",
    "keep": "Seconds to keep seals. Default: until the job is deleted.",
    "keep_contributors": (
        "Seconds to keep contributor lists and values. "
        "Default: a day, or with --keep-values as long as the seal."
    ),
    "priority": "A job with a higher one gets free slots first.",
    "weight": "Jobs of one priority share busy workers in this proportion.",
    "attempts": "The most workers that one seat is offered to.",
    "patience": "Seconds that a round waits for a worker that stops being heard. Default: by the deadline.",
    "task_timeout": "Seconds after which an attempt fails, so that its seat can go to another worker.",
    "wave": "Offer so many seats at a time, and stop once --until is met.",
    "rate": "The most tasks that the job starts in a second, over the whole fleet.",
}


def settings_options(command: F) -> F:
    """An option for each setting that can be changed, which is None unless it is given."""
    click.option("--input", "input_", metavar="JSON", help="A periodic job's standing input.")(command)
    click.option("--keep-values/--no-keep-values", default=None, help="Keep each single value.")(command)
    click.option("--keep-inputs/--no-keep-inputs", default=None, help="Keep each round's input.")(command)
    click.option(
        "--budget",
        metavar="NAME=AMOUNT",
        multiple=True,
        callback=_parse_budget,
        help="Start no round once its tasks have spent this much. Repeatable. NAME=none removes one.",
    )(command)
    click.option(
        "--until", metavar="RULE", callback=_parse_until, help="With --wave: 'Lead(4)' or 'StdErr(0.1)'."
    )(command)
    click.option("--needs", metavar="TAG", multiple=True, help="A tag that workers need. Repeatable.")(
        command
    )
    click.option(
        "--panel",
        metavar="TAG=SEATS",
        multiple=True,
        callback=_parse_panel,
        help="In place of --fanout: seats for the workers with a tag. Repeat it for each tag.",
    )(command)
    for field in reversed(msgspec.structs.fields(JobSpec)):
        if field.name in _HELP:
            default = (
                ""
                if field.required or field.name == "fanout" or field.default is None
                else f" Default: {field.default}."
            )
            kind, *others = get_args(field.type) or [field.type]
            click.option(
                "--" + field.name.replace("_", "-"),
                type=click.Choice([kind, *others]) if isinstance(kind, str) else kind,
                help=_HELP[field.name] + default,
            )(command)
    return command


def _parse_panel(_: click.Context, __: click.Parameter, pairs: tuple[str, ...]) -> dict[str, int] | None:
    panel: dict[str, int] = {}
    for pair in pairs:
        tag, _equals, seats = pair.rpartition("=")
        if not tag or not seats.isdecimal():
            raise click.BadParameter(f"{pair!r} is not a tag and its seats, such as model-a=2")
        if tag in panel:
            raise click.BadParameter(f"tag {tag!r} is given twice")
        panel[tag] = int(seats)
    return panel or None


def _parse_budget(_: click.Context, __: click.Parameter, pairs: tuple[str, ...]) -> Amounts | None:
    try:
        return {name: _amount(text) for name, text in named_texts(pairs, "tokens=5e6").items()} or None
    except ValueError as error:
        raise click.BadParameter(f"{error}; write it as in tokens=5e6") from None


def _amount(text: str) -> float | None:
    return None if text == "none" else int(text) if text.isdecimal() else float(text)


def named_texts(pairs: tuple[str, ...], example: str) -> dict[str, str]:
    found: dict[str, str] = {}
    for pair in pairs:
        name, equals, text = pair.partition("=")
        if not name or not equals:
            raise click.BadParameter(f"{pair!r} is not a name and its value, such as {example}")
        if name in found:
            raise click.BadParameter(f"{name!r} is given twice")
        found[name] = text
    return found


def _parse_until(_: click.Context, __: click.Parameter, text: str | None) -> Until | None:
    if text is None:
        return None
    name, _bracket, number = text.strip().removeprefix("th.").removesuffix(")").partition("(")
    try:
        return _RULES[name.lower()](ast.literal_eval(number))
    except (KeyError, SyntaxError, ValueError):
        raise click.BadParameter(f"{text!r} is not a rule such as 'Lead(4)' or 'StdErr(0.1)'") from None


def given(options: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value not in (None, ())}


def parse_input(text: str) -> Any:
    try:
        return values.from_json(values.parse_json(text))
    except ValueError as error:
        raise Invalid(f"""--input must be JSON, such as '{{"n": 1}}' or '"text"': {error}""") from None


def parse_aggregate(text: str) -> Aggregate:
    """As it is written in Python. Only literals are read; nothing is run."""
    try:
        return coerce(_build(ast.parse(text.strip(), mode="eval").body))
    except (SyntaxError, ValueError, TypeError, RecursionError) as error:
        raise Invalid(
            f"""bad --aggregate: {error}. Write it as in Python: 'Stats(lo=0, hi=10)' or '{{"n": Sum()}}'"""
        ) from None


def _build(node: ast.expr) -> Any:
    match node:
        case ast.Dict():
            return {ast.literal_eval(k or v): _build(v) for k, v in zip(node.keys, node.values, strict=True)}
        case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name)):
            named = {str(each.arg): ast.literal_eval(each.value) for each in node.keywords}
            return _kind(name)(*map(ast.literal_eval, node.args), **named)
        case ast.Name(id=name):
            return _kind(name)()
    raise ValueError(f"{ast.unparse(node)} is not an aggregate")


def _kind(name: str) -> Any:
    for known, kind in _KINDS.items():
        if known.lower() == name.lower().replace("_", ""):
            return kind
    raise ValueError(f"{name} is not one of {', '.join(_KINDS)}")
