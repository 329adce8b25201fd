"""Decides whether a table's first row names its columns. Where the rows do not show it, the user is asked.

Each cell of a row is weighed against the cells below it. A word above numbers or sentences is a name, and so
is a word that columns are often called. A number above numbers, or a sentence above sentences, is data.
"""

import re
from collections.abc import Sequence
from enum import Enum, auto

from tallyhouse.cli.rows import Row, is_blank
from tallyhouse.errors import Invalid
from tallyhouse.values import shown

ROWS_WEIGHED = 200
TITLE_ROWS = 10  # how far down a header is looked for
MOST = 0.8

# What a cell adds to its row's weight. One weak sign is not enough: a word list may start with "answer", and
# a column of sentences with "Hello".
USUAL, UNLIKE_THE_TEXT, ABOVE_NUMBERS, LIKE_THE_REST = 1, 1, 2, -4
ENOUGH = 2

_USUAL_NAMES = frozenset(
    """
    a abstract address age answer antwort article author body candidate caption category choice city class
    code col column comment completion content context correct country date description difficulty doc
    document domain email essay example expected explanation file frage gold grade hypothesis id idx index
    input instruction item key label lang language mark message model n name note nr option output passage
    path pregunta premise problem prompt q query question rating reason reference response respuesta result
    review rubric score sentence solution source split src status student subject summary system tag target
    task term text texte texto tgt time timestamp title topic translation tweet type uid url user uuid value
    word
    """.split()  # noqa: SIM905
)
_LANGUAGES = frozenset(
    """
    arabic chinese deutsch dutch english español français french german hindi italian japanese korean
    portuguese russian spanish
    """.split()  # noqa: SIM905
)
_QUESTIONS = frozenset("domanda frage pergunta pregunta question vraag вопрос 问题 質問 질문".split())  # noqa: SIM905
_ANSWERS = frozenset(
    "answer antwoord antwort resposta respuesta risposta réponse ответ 答案 回答 답변".split()  # noqa: SIM905
)
_SIDES = _LANGUAGES.union(  # of a translation
    "back front input original output reference source src target tgt translation".split()  # noqa: SIM905
)
_SIDES_TRANSLATED = """
    source quelle fuente fonte bron źródło источник 来源
    target ziel cible objetivo obiettivo alvo doel cel цель 目标
    front vorne vorderseite devant frente davanti voorkant przód перед 前面
    back zurück rücken hinten dos retour atrás espalda indietro costas terug назад 后面
    input eingabe entrée entrada ingresso invoer ввод 输入
    output ausgabe sortie salida saída uscita uitvoer вывод 输出
    reference referenz référence referencia referência riferimento referentie ссылка 参考
    translation übersetzung traduction traducción tradução traduzione vertaling перевод 翻译
    arabic arabisch arabe árabe arabo арабский
    chinese chinesisch chinois chino chinês cinese китайский 中文
    dutch nederlands niederländisch néerlandais holandés olandese
    english englisch anglais inglés inglês inglese engels английский 英语
    french français französisch francés francês francese французский 法语
    german deutsch allemand alemán alemão tedesco duits немецкий 德语
    italian italiano italienisch italien итальянский
    japanese japanisch japonais japonés giapponese японский 日本語
    korean koreanisch coréen coreano корейский 한국어
    portuguese português portugiesisch portugais portugués portoghese
    russian russisch russe ruso russo русский
    spanish español spanisch espagnol espanhol spagnolo испанский
"""
_ONE_WORD = [_QUESTIONS, _ANSWERS, *(frozenset(line.split()) for line in _SIDES_TRANSLATED.splitlines())]
_NAMES_OF_TEXTS = (_SIDES | _QUESTIONS | _ANSWERS).union(  # above sentences, but no sign in a list of words
    """
    assistant chosen claim definition evidence feedback headline human paraphrase rejected reply
    """.split()  # noqa: SIM905
)
_NUMBER = re.compile(r"[-+($€£]*[.,]?\d[\d\s.,:/+\-TZ]*(?:[eE][-+]?\d+)?[%)]?")  # or a date
_NAME = re.compile(r"[^\W\d]+[^\s.?!。\uff1f\uff01:@]*(?: \S+){0,2}|[^\W\d]\w*(?:[.:]\w+)+")
_SENTENCE_END = tuple(".?!。\uff1f\uff01")
_DIGITS = re.compile(r"\d+")
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+")


class Kind(Enum):
    NUMBER = auto()
    PROSE = auto()
    NAME = auto()
    OTHER = auto()


def is_usual_name(name: str) -> bool:
    """Such as `Question`, `answers`, `essay_id`, `option_b` or `sentence2`."""
    if _kind(name) is not Kind.NAME or name.count(" ") > 1:
        return False
    words = [word.lower() for word in _WORD.findall(name)]
    last = [word for word in words if len(word) > 1][-1:] or [name.lower()]
    return any({word, word.removesuffix("s")} & _USUAL_NAMES for word in last)


def is_number(cell: str) -> bool:
    return bool(_NUMBER.fullmatch(cell.strip()))


def is_name(cell: str) -> bool:
    """Whether it has the form of a column's name."""
    return _kind(cell.strip()) is Kind.NAME


def is_prose(cell: str) -> bool:
    return _kind(cell.strip()) is Kind.PROSE


def check_header(rows: Sequence[Row]) -> None:
    """Refuse a table whose first row may be a record or a title."""
    cells = [row.cells for row in rows[:ROWS_WEIGHED]]
    first = rows[0]
    if at := _header_below(cells):
        raise Invalid(
            f"line {rows[at].line}, {shown(cells[at])}, seems to be the header, with a title above it on "
            f"line {first.line}, {shown(first.cells)}. Remove what is above the header, or give --header if "
            f"line {first.line} names the columns"
        )
    row, *below = cells
    if not is_header(row, below) or _is_only_shorter(row, below):
        raise Invalid(
            f"line {first.line}, {shown(first.cells)}, may be a record and not a header. If the file has no "
            "header, name its columns with --columns A,B,C. If this line names them, give --header"
        )


def is_header(row: list[str], below: list[list[str]]) -> bool:
    if len(row) > 1 and not row[0] and below and _is_index([other[0] for other in below]):
        return True
    if is_blank(row[1:]):
        return weight(row, below) > 0 and _names_the_only_column(row[0].strip(), below)
    return weight(row, below) >= ENOUGH


def _is_only_shorter(row: list[str], below: list[list[str]]) -> bool:
    """Whether its cells differ from the texts below only in length, as `Hello,Hallo` in a phrase book."""
    is_phrase = _may_be_translated([cell.strip() for cell in row if cell.strip()], below)
    for at, cell in enumerate(map(str.strip, row)):
        column = _column(below, at)
        if not cell and not (at == 0 and _is_index(column)):
            continue
        if not cell or (_is_known(cell) and not is_phrase):
            return False
        if sum(_is_spelt_otherwise(cell, text) or not _is_words(text) for text in column) >= MOST * len(
            column
        ):
            return False
    return True


def _is_known(name: str) -> bool:
    return is_usual_name(name) or name.lower() in _NAMES_OF_TEXTS


def _may_be_translated(cells: list[str], below: list[list[str]]) -> bool:
    """Whether they may be one word in several languages, as `Time,Zeit`, so that a known name is no sign."""
    if len(cells) > 1 and any(same.issuperset(map(str.lower, cells)) for same in _ONE_WORD):
        return True
    if len(cells) < 2 or _SIDES.intersection(_words_of(cells)):
        return False
    return not all(map(_is_known, cells)) and _are_translations(below, len(cells))


def _are_translations(rows: list[list[str]], width: int) -> bool:
    """Whether each row's sentences end alike, though the columns have few words in common."""
    first, *others = columns = [_column(rows, at) for at in range(width)]
    alike = sum(len(set(map(_ending, row))) == 1 for row in zip(*columns, strict=False))
    if alike < MOST * len(rows) or not any(text.endswith(_SENTENCE_END) for text in first):
        return False
    known = set(_words_of(first))
    return all(
        sum(word not in known for word in words) >= MOST * len(words) for words in map(_words_of, others)
    )


def _words_of(texts: list[str]) -> list[str]:
    return re.findall(r"[^\W\d_]+", " ".join(texts).lower())


def _ending(text: str) -> int:
    """Which of the three marks ends it, in either width, or -1."""
    return _SENTENCE_END.index(text[-1]) % 3 if text.endswith(_SENTENCE_END) else -1


def _is_words(cell: str) -> bool:
    return not is_number(cell) and (" " in cell or is_name(cell) or not cell.isascii() or cell[-1] in ".?!")


def _column(rows: list[list[str]], at: int) -> list[str]:
    return [text for row in rows if at < len(row) and (text := row[at].strip())]


def _is_index(column: list[str]) -> bool:
    """The row numbers that pandas and R write, under no name."""
    return any(column == [str(start + at) for at in range(len(column))] for start in (0, 1))


def _names_the_only_column(name: str, below: list[list[str]]) -> bool:
    """With no other column to agree, a word above sentences is not enough."""
    return _are_usual([name]) or "_" in name or all(is_number(row[0]) for row in below)


def _are_usual(names: list[str]) -> bool:
    return all(is_usual_name(word) for name in names for word in name.split())


def _header_below(rows: list[list[str]]) -> int | None:
    """The position of the next row of names, if it could be the header instead of the first row."""
    for at, row in enumerate(rows[1:TITLE_ROWS], 1):
        if all(is_name(cell) for cell in row if cell.strip()):
            return at if _rivals(rows[0], row, rows[at + 1 :]) else None
    return None


def _rivals(first: list[str], row: list[str], below: list[list[str]]) -> bool:
    if not is_header(row, below):
        return False
    if any(is_usual_name(cell.strip()) for cell in row):
        return True
    mostly_above_numbers = max(2, len(row) // 2 + 1) * ABOVE_NUMBERS
    return not _are_usual(first) and weight(row, below) >= min(mostly_above_numbers, weight(first, below))


def weight(row: list[str], below: list[list[str]]) -> int:
    """Higher the more there is to show that the row holds names, and not data."""
    return sum(_cell_weight(cell.strip(), _column(below, at)) for at, cell in enumerate(row))


def _cell_weight(cell: str, column: list[str]) -> int:
    if not cell:
        return 0
    kind, kinds = _kind(cell), [_kind(other) for other in column]
    if _pattern(cell) in map(_pattern, column):
        return LIKE_THE_REST  # a label that comes again, or an id such as q1 above q2
    if kind is not Kind.NAME:
        return LIKE_THE_REST if kind in kinds and kind is not Kind.OTHER else 0
    if cell.lower() == "id" or (column and kinds.count(Kind.NUMBER) >= MOST * len(column)):
        return USUAL * is_usual_name(cell) + ABOVE_NUMBERS
    return USUAL * is_usual_name(cell) + UNLIKE_THE_TEXT * _stands_out(cell, column, kinds)


def _pattern(cell: str) -> str:
    return "a" if len(cell) == 1 and cell.isalpha() else _DIGITS.sub("0", cell)


def _stands_out(name: str, column: list[str], kinds: list[Kind]) -> bool:
    """Whether a name is unlike nearly every cell below it."""
    unlike = sum(
        (kind is not Kind.NAME and name.count(" ") < 2) or _is_spelt_otherwise(name, cell)
        for cell, kind in zip(column, kinds, strict=True)
    )
    return bool(column) and unlike >= MOST * len(column)


def _is_spelt_otherwise(name: str, cell: str) -> bool:
    return (
        (bool(_DIGITS.search(cell)) and not _DIGITS.search(name))
        or (name.islower() and cell[0].isupper())
        or (name.isascii() and not any(map(str.isascii, cell)))
        or ("_" in name and "_" not in cell)
        or (len(name) == 1 and name.isascii() and len(cell) > 1)
    )


def _kind(cell: str) -> Kind:
    if is_number(cell):
        return Kind.NUMBER
    if len(cell) > 40 or cell.count(" ") > 2 or cell.endswith(_SENTENCE_END):
        return Kind.PROSE
    return Kind.NAME if _NAME.fullmatch(cell) else Kind.OTHER
