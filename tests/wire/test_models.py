"""Dataclasses and pydantic models are sent as the dicts of their fields."""

import dataclasses
import datetime
import enum
import itertools
from collections.abc import Iterable
from typing import Annotated, NamedTuple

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
    mixed = Grade(score=1, extra={(days[0], frozenset(words))})
    assert decode(encode(mixed))["extra"] == [["2020-01-01", words]]


class Scan(pydantic.BaseModel):
    image: bytes
    day: datetime.date
    pages: list[Grade]

    @pydantic.field_serializer("day")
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
def test_a_subclass_is_sent_whole_only_where_its_model_says_so(extra):
    class Advised(pydantic.BaseModel):
        best: pydantic.SerializeAsAny[Grade]

    grade = Reasoned(score=1, reason="clear", extra=extra)
    alone = decode(encode(grade))
    assert decode(encode(Advised(best=grade)))["best"] == alone and alone["reason"] == "clear"
    for panel in Panel(best=grade), Panel(by_name={"a": [grade]}):
        with pytest.raises(TypeError, match=r"reason.*SerializeAsAny\[Grade\]"):
            encode(panel)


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
    spoilt = [Chat(messages=[], marks=marks) for marks in ([1, "no", 2], ["no", 2])]
    for bad in *spoilt, Grade(score=1, extra=(iter([1]),)):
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


class Case(pydantic.BaseModel):
    answer_key: str = "4"
    day: datetime.date = datetime.date(2020, 1, 2)
    image: bytes = b"\xff"


def test_a_models_own_dump_is_called_once_with_no_arguments_wherever_it_is():
    calls = []

    class Hidden(Case):
        def model_dump(self, **options):
            calls.append(options)
            return super().model_dump(exclude={"answer_key"}, **options)

    shown = {"day": "2020-01-02", "image": b"\xff"}
    sent = decode(encode([Hidden(), {"a": (Hidden(),)}, Essay("a", Hidden())]))
    assert sent == [shown, {"a": [shown]}, {"text": "a", "more": shown}]
    assert calls == [{}] * 3


def test_a_dataclass_leaves_out_its_excluded_fields():
    @pydantic.dataclasses.dataclass
    class Checked(Essay):
        answer_key: str = pydantic.Field("4", exclude=True)

    @dataclasses.dataclass
    class Marked(Essay):
        answer_key: Annotated[str, pydantic.Field(exclude=True)] = "4"

    class Holder(pydantic.BaseModel):
        checked: Checked
        marked: Marked

    assert encode([Checked("a")]) == encode([Essay("a")])
    assert encode(Holder(checked=Checked("a"), marked=Marked("a"))) == encode(
        {"checked": Essay("a"), "marked": Essay("a")}
    )


def test_a_secret_is_neither_sent_nor_masked_unless_its_model_says_which():
    class Login(pydantic.BaseModel):
        key: pydantic.SecretStr

    class Open(Login):
        @pydantic.field_serializer("key")
        def _plain(self, key):
            return key.get_secret_value()

    for holder in Login(key="hunter2"), Grade(score=1, extra=[pydantic.SecretBytes(b"hunter2")]):
        with pytest.raises(TypeError, match=r"exclude=True") as caught:
            encode(holder)
        assert "hunter2" not in str(caught.value)
    assert decode(encode(Open(key="hunter2"))) == {"key": "hunter2"}


def test_keys_with_one_text_are_refused():
    with pytest.raises(TypeError, match="same text"):
        encode(Grade(score=1, extra={1: "a", "1": "b"}))


@pytest.mark.parametrize(
    "use",
    [
        lambda chat: chat.model_dump_json(),
        lambda chat: next(chat.marks),
        lambda chat: encode(chat.model_copy()),
        lambda chat: encode(Chat(**dict(chat))),
    ],
)
def test_an_iterable_that_was_read_is_refused(use):
    chat = Chat(messages=[], marks=[1, 2])
    remade = Chat(**dict(chat))
    use(chat)
    for each in chat, remade:
        with pytest.raises(TypeError, match="declare it as a list"):
            encode(each)


@pytest.mark.parametrize("source", [lambda: iter([1, 2]), lambda: (n for n in (1, 2))])
def test_models_that_share_an_iterator_cannot_both_be_sent(source):
    shared = source()
    first, second = Chat(messages=[], marks=shared), Chat(messages=[], marks=shared)
    assert decode(encode(first))["marks"] == [1, 2]
    with pytest.raises(TypeError, match="declare it as a list"):
        encode(second)


@pytest.mark.parametrize("marks", [[], [1, 2], range(3)])
def test_an_iterable_that_was_sent_is_whole_again_though_it_is_read(marks):
    chat = Chat(messages=[], marks=marks)
    encode(chat)
    next(chat.marks, None)
    assert decode(encode(chat))["marks"] == decode(encode(chat.model_copy()))["marks"] == list(marks)


@pytest.mark.parametrize("declared", [Reasoned, Grade | Reasoned, object])
def test_an_outer_dump_may_hide_the_very_fields_that_a_part_adds_to_its_base(declared):
    class Blind(pydantic.BaseModel):
        grades: list[declared]

        def model_dump(self):
            return super().model_dump(exclude={"grades": {"__all__": {"reason"}}})

    assert encode(Blind(grades=[Reasoned(score=1, reason="r")])) == encode({"grades": [Grade(score=1)]})


class Blinded(Case):
    def model_dump(self):
        return super().model_dump(exclude={"answer_key"})


class Masked(Case):
    def model_dump(self):
        return super().model_dump() | {"answer_key": "?"}


def holding(declared, part):
    return pydantic.create_model("Holder", part=(declared, ...))(part=part)


def computing(part):
    class Computing(pydantic.BaseModel):
        @pydantic.computed_field
        def parts(self) -> list[type(part)]:
            return [part]

    return Computing()


@pytest.mark.parametrize("kind", [Blinded, Masked])
@pytest.mark.parametrize(
    "nest",
    [
        lambda part: holding(type(part), part),
        lambda part: holding(Case, part),
        lambda part: holding(object, [{1: Essay("4", part)}]),
        lambda part: holding(Iterable[type(part)], [part]),
        lambda part: pydantic.RootModel[list[type(part)]]([part]),
        lambda part: pydantic.dataclasses.dataclass(dataclasses.make_dataclass("D", [("a", Case)]))(part),
        computing,
    ],
)
def test_an_outer_model_may_not_show_what_a_parts_own_dump_hides(nest, kind):
    with pytest.raises(TypeError, match=r"what it hides.*exclude=True"):
        encode(nest(kind()))


def test_a_parts_own_dump_is_no_bar_if_nothing_hidden_is_shown():
    class Styled(pydantic.BaseModel):
        due_on: datetime.date = pydantic.Field(datetime.date(2020, 1, 2), serialization_alias="dueOn")
        note: str | None = None
        marks: Iterable[int]

        def model_dump(self):
            return super().model_dump(mode="json", by_alias=True, exclude_none=True)

    class Careful(pydantic.BaseModel):
        part: Blinded

        def model_dump(self):
            return {"part": self.part.model_dump()}

    styled = {"due_on": "2020-01-02", "note": None, "marks": [1, 2]}
    assert decode(encode(holding(Styled, Styled(marks=[1, 2])))) == {"part": styled}
    by_hand = Annotated[Blinded, pydantic.PlainSerializer(Blinded.model_dump)]
    for outer in Careful(part=Blinded()), holding(by_hand, Blinded()):
        assert encode(outer) == encode({"part": Blinded()})


def test_a_plain_dataclass_never_sends_its_excluded_fields():
    @dataclasses.dataclass
    class Marked(Essay):
        answer_key: "Annotated[str, pydantic.Field(exclude=True)]" = "4"
        hint: str = pydantic.Field(exclude=True)

    assert encode(Marked("a", hint="even")) == encode(Essay("a"))
    with pytest.raises(TypeError, match="what it hides"):
        encode(holding(object, Marked("a", hint="even")))


class Row(dict):
    def model_dump(self):
        return {key: item for key, item in self.items() if key != "answer_key"}


class SameRow(Row):
    def model_dump(self):
        return SameRow(super().model_dump())


class Pair(NamedTuple):
    question: str
    answer_key: str

    def model_dump(self):
        return {"question": self.question}


@pytest.mark.parametrize(
    "part", [Row(question="q", answer_key="4"), SameRow(question="q", answer_key="4"), Pair("q", "4")]
)
def test_a_container_with_its_own_dump_sends_that(part):
    class Passing:
        def model_dump(self):
            return {"part": part}

    shown = {"question": "q"}
    assert encode([part, Essay("a", part)]) == encode([shown, Essay("a", shown)])
    assert encode(Passing()) == encode({"part": shown})
    with pytest.raises(TypeError, match="what it hides"):
        encode(holding(object, part))


class Unshown(pydantic.BaseModel):
    marks: Iterable[int] = pydantic.Field(exclude=True)


class Totalled(Unshown):
    @pydantic.computed_field
    def total(self) -> int:
        return sum(self.marks)


class Listed(Unshown):
    @pydantic.computed_field
    def shown(self) -> Iterable[int]:
        return self.marks


class Private(pydantic.BaseModel):
    _marks = pydantic.PrivateAttr(default_factory=lambda: iter([1, 2]))

    def model_dump(self):
        return {"total": sum(self._marks)}


class Outer(pydantic.BaseModel):
    part: Unshown

    @pydantic.computed_field
    def total(self) -> int:
        return sum(self.part.marks)


@pytest.mark.parametrize(
    "make",
    [
        lambda: Totalled(marks=[1, 2]),
        lambda: Listed(marks=[1, 2]),
        Private,
        lambda: Outer(part={"marks": [1]}),
    ],
)
def test_a_dump_may_not_read_an_iterable_that_it_does_not_show(make):
    model = make()
    for _ in range(2):
        with pytest.raises(TypeError, match="declare it as a list"):
            encode(model)


def test_an_unshown_iterable_is_left_alone_if_the_dump_cannot_have_read_it():
    class Named(Unshown):
        @pydantic.computed_field
        def name(self) -> str:
            return "a"

    read, endless = Unshown(marks=[1]), Named(marks=itertools.count())
    list(read.marks)
    assert encode([read, endless, endless]) == encode([{}, {"name": "a"}, {"name": "a"}])
    assert next(endless.marks) == 0
