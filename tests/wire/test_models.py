"""Dataclasses and pydantic models are sent as the dicts of their fields."""

import dataclasses
import datetime
import enum
from collections.abc import Iterable

import numpy as np
import pydantic
import pytest
from typing_extensions import TypedDict

from tallyhouse.values import decode, encode


class Verdict(enum.Enum):
    PASS = "pass"


class Grade(pydantic.BaseModel):
    score: float
    verdict: Verdict = Verdict.PASS
    extra: object = None


@dataclasses.dataclass
class Essay:
    text: str
    more: object = None


def test_they_nest_and_keep_their_fields_order():
    sent = encode([Essay("a", Grade(score=1, extra=b"\xff"))])
    assert sent == encode([{"text": "a", "more": {"score": 1.0, "verdict": "pass", "extra": b"\xff"}}])
    assert decode(encode(Essay("a", np.arange(2))))["more"].tolist() == [0, 1]


def test_a_models_dates_become_text():
    assert decode(encode(Grade(score=1, extra=datetime.date(2020, 1, 2))))["extra"] == "2020-01-02"


def test_what_cannot_be_sent_is_a_type_error():
    circular = Essay("a")
    circular.more = circular
    for bad in Essay, Grade, circular, Essay("a", object()), Grade(score=1, extra=object()):
        with pytest.raises(TypeError):
            encode(bad)


def test_a_date_changes_nothing_beside_it():
    day, rest = datetime.date(2020, 1, 2), [b"abc", {"no": -np.inf}]
    assert decode(encode(Grade(score=1, extra={1: [day, *rest]})))["extra"] == {"1": ["2020-01-02", *rest]}


def test_a_models_sets_are_the_same_in_every_run():
    words, days = list("abcdefghij"), [datetime.date(2020, 1, n) for n in range(1, 10)]
    sent = decode(encode(Grade(score=1, extra=[set(words), set(days), {frozenset(words)}])))
    assert sent["extra"] == [words, list(map(str, days)), [words]]
    with pytest.raises(TypeError, match="use lists"):
        encode(Grade(score=1, extra={(days[0], frozenset(words))}))


class Scan(pydantic.BaseModel):
    image: bytes
    day: datetime.date
    pages: list[Grade]

    @pydantic.field_serializer("day", when_used="json")
    def _year(self, day):
        return day.year


@pytest.mark.parametrize("binary", [b"\x89PNG", np.arange(3), np.float32(0.5)], ids=type)
def test_dates_and_sets_go_beside_what_has_no_json_form(binary):
    day = datetime.date(2020, 1, 2)
    scan = Scan(image=b"\xff", day=day, pages=[Grade(score=1, extra=[binary, day, {"a": binary}, {2, 1}])])
    page = {"score": 1.0, "verdict": "pass", "extra": [binary, "2020-01-02", {"a": binary}, [1, 2]]}
    assert encode(scan) == encode({"image": b"\xff", "day": 2020, "pages": [page]})


class Reasoned(Grade):
    reason: str


class Panel(pydantic.BaseModel):
    best: Grade | None = None
    by_name: dict[str, list[Grade]] = {}
    essays: list[Essay] = []


@pytest.mark.parametrize("extra", [None, datetime.date(2020, 1, 2), [datetime.date(2020, 1, 2), b"\xff"]])
def test_a_subclass_keeps_its_fields_where_its_base_is_declared(extra):
    grade = Reasoned(score=1, reason="clear", extra=extra)
    alone = decode(encode(grade))
    sent = decode(encode(Panel(best=grade, by_name={"a": [grade]})))
    assert sent["best"] == sent["by_name"]["a"][0] == alone and alone["reason"] == "clear"


def test_a_subclass_that_pydantic_cannot_dump_whole_is_refused():
    @dataclasses.dataclass
    class Titled(Essay):
        title: str = ""

    class OfOldPydantic(Panel):
        def model_dump(self, *, mode="python", exclude=None):
            return super().model_dump(mode=mode, exclude=exclude)

    class Advised(pydantic.BaseModel):
        essays: list[pydantic.SerializeAsAny[Essay]]

    with pytest.raises(TypeError, match=r"title.*SerializeAsAny\[Essay\]"):
        encode(pydantic.RootModel[list[Panel]]([Panel(essays=[Essay("a"), Titled("b")])]))
    with pytest.raises(TypeError, match=r"reason.*SerializeAsAny\[Grade\]"):
        encode(OfOldPydantic(by_name={"a": [Reasoned(score=1, reason="")]}))
    assert encode(OfOldPydantic(best=Grade(score=1))) == encode(Panel(best=Grade(score=1)))
    assert decode(encode(Advised(essays=[Titled("b", title="t")])))["essays"][0]["title"] == "t"


def test_what_a_subclass_leaves_out_on_purpose_stays_out():
    class Private(Grade):
        secret: str = pydantic.Field("s", exclude=True)

    assert encode(Panel(best=Private(score=1))) == encode(Panel(best=Grade(score=1)))


class Part(TypedDict):
    text: str
    words: Iterable[str]


class Said(TypedDict):
    content: str | Iterable[Part]


class Called(TypedDict):
    content: str | Iterable[Part]
    tool: str


class Chat(pydantic.BaseModel, frozen=True):
    messages: list[Called | Said]
    marks: Iterable[float] = ()
    extra: object = None


@pytest.mark.parametrize("day", [None, datetime.date(2020, 1, 2)])
def test_iterables_are_sent_whole_each_time_and_stay_unread(day):
    messages = [{"content": [{"text": "a b", "words": ["a", "b"]}]}, {"content": "c", "tool": "t"}]
    chat = Chat(messages=messages, marks=[1.0, np.inf], extra=day)
    for _ in range(2):
        assert decode(encode(chat)) == {"messages": messages, "marks": [1, np.inf], "extra": day and str(day)}
    assert encode(pydantic.RootModel[list[Chat]]([chat, chat])) == encode([chat, chat])
    assert list(chat.marks) == [1, np.inf]


def test_an_iterable_that_cannot_be_sent_whole_is_refused_each_time():
    for bad in Chat(messages=[], marks=[1, "no", 2]), Grade(score=1, extra=(iter([1]),)):
        for _ in range(2):
            with pytest.raises(TypeError):
                encode(bad)


def test_what_an_outer_model_leaves_out_on_purpose_stays_out():
    class Notes(pydantic.BaseModel):
        text: str | None = None

    class Signed(Notes):
        by: str | None = None

    class Terse(pydantic.BaseModel):
        notes: list[Signed]

        def model_dump(self, **options):
            return super().model_dump(**options | {"exclude_none": True})

    class Unsigned(pydantic.BaseModel):
        notes: Signed

        @pydantic.field_serializer("notes")
        def text_only(self, notes):
            return notes.model_dump(exclude={"by"})

    assert decode(encode(Terse(notes=[Signed(), Signed(text="t")]))) == {"notes": [{}, {"text": "t"}]}
    assert decode(encode(Unsigned(notes=Signed(text="t", by="b")))) == {"notes": {"text": "t"}}


def test_a_subclass_that_is_cut_down_under_an_alias_is_refused():
    base = dataclasses.make_dataclass("Base", [("score", int)])
    longer = dataclasses.make_dataclass("Longer", [("reason", str)], bases=(base,))

    class Aliased(pydantic.BaseModel, serialize_by_alias=True):
        final_grade: base = pydantic.Field(serialization_alias="finalGrade")

    assert decode(encode(Aliased(final_grade=base(1)))) == {"finalGrade": {"score": 1}}
    with pytest.raises(TypeError, match="drop its reason"):
        encode(Aliased(final_grade=longer(1, "why")))
