"""The caller's side of `map`: how many inputs it takes ahead of its reader, and the order of its seals."""

import contextlib
import itertools
import logging
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from tallyhouse import limits, values
from tallyhouse.client.retries import Item
from tallyhouse.errors import Invalid
from tallyhouse.model.job import check_name, encode_input
from tallyhouse.model.question import hashes_of_input
from tallyhouse.wire.calls import FIRST_KEYS

FIRST_SIZE = 16
MOST_QUEUED = 4096  # inputs that a window keeps waiting for slots
MOST_BYTES = 1024 * limits.MIB  # of inputs. Each is kept until its seal, in case it must be asked again.
READ_AHEAD = 256  # keys whose rounds had sealed before they were asked for, or that may have
FURTHER_KEYS = 48  # that are looked up beside the first, to find which version has graded a file

_DICT_ITEMS: type[Any] = type({}.items())

Keyed = Mapping[str, Any] | Iterable[tuple[str, Any]]

log = logging.getLogger("tallyhouse")


def known_keys(inputs: object) -> list[str]:
    """The first keys and a spread of the rest, if the inputs are all at hand. Bad ones fail in their turn."""
    if isinstance(inputs, dict):
        keys = list(inputs)
    elif isinstance(inputs, list | tuple | _DICT_ITEMS):
        keys = [pair[0] for pair in inputs if isinstance(pair, tuple | list) and pair]
    else:
        return []
    return sample_of(keys)


def sample_of(keys: list[Any]) -> list[str]:
    rest = keys[FIRST_KEYS:]
    sample = keys[:FIRST_KEYS] + rest[:: -(len(rest) // FURTHER_KEYS + 1)]
    return [
        key for key in sample if isinstance(key, str) and key.isprintable() and len(key) <= limits.NAME_CHARS
    ]


class Window:
    """The items between the caller's iterator and its reader. Only the caller's thread adds or takes them."""

    def __init__(self, size: int | None) -> None:
        """With no size, it follows the fleet."""
        if size is not None and not 1 <= size <= limits.QUEUED_INPUTS:
            raise Invalid(f"window must be from 1 to {limits.QUEUED_INPUTS:,}, not {size!r}")
        self._follows_fleet = size is None
        self._size = size or FIRST_SIZE
        self._items: deque[Item] = deque()
        self._places = itertools.count()
        self._input_bytes = 0
        self._open_rounds = 0
        self._held_up = 0  # items that are done, behind one that is being asked again. They take no room.
        self._ended = False
        self._error: Exception | None = None  # that ended the inputs
        self._raising: list[Item] = []  # the one being handed over, whose outcome may be an error
        self._in_hand: tuple[str, Any] | None = None  # taken from the source, and not yet an item

    @property
    def items(self) -> list[Item]:
        return list(self._items)

    @property
    def unanswered(self) -> list[Item]:
        """Those that have yet to get a round, and should."""
        return [item for item in self.items if not (item.is_answered or item.outcome or item.is_withdrawn)]

    @property
    def unsent(self) -> list[tuple[str, Any]]:
        """The inputs that got no round, or none that had workers. Those that were cancelled are left out."""
        left = (item for item in self._raising + self.items if item.is_stranded or not item.is_answered)
        return [(item.key, values.decode(item.input)) for item in left if not item.is_withdrawn]

    @property
    def has_due(self) -> bool:
        return bool(self._items) and _is_due(self._items[0])

    @property
    def must_wait(self) -> bool:
        """Whether the caller can neither take a seal nor add an input."""
        if not self._items or _is_due(self._items[0]):
            return False
        too_large = self._follows_fleet and self._is_too_large
        return self._ended or too_large or len(self._items) >= self._size + self._held_up

    @property
    def _is_too_large(self) -> bool:
        """Inputs whose rounds have opened may be waiting only for a slow one, so they count for less."""
        unopened_share = 1 - self._open_rounds / max(1, len(self._items))
        return self._input_bytes * unopened_share >= limits.JOB_INPUT_BYTES or self._input_bytes >= MOST_BYTES

    def add(self, pair: tuple[str, Any]) -> Item:
        if not isinstance(pair, tuple | list) or len(pair) != 2:
            raise Invalid(f"map takes a mapping or (key, input) pairs, not a {type(pair).__name__} alone")
        key, input = pair
        check_name("a key", key)
        data = encode_input(input)
        item = Item(key, data, *hashes_of_input(data), place=next(self._places))
        self._items.append(item)
        self._input_bytes += len(item.input)
        return item

    def read(self, inputs: Keyed) -> Iterator[Item]:
        with self.reading():
            for self._in_hand in inputs.items() if isinstance(inputs, Mapping) else inputs:
                item, self._in_hand = self.add(self._in_hand), None
                yield item

    def keep_in_hand(self) -> None:
        """Ctrl-C may come while an input is being encoded."""
        if self._in_hand and not (self._items and self._items[-1].key == self._in_hand[0]):
            with contextlib.suppress(Exception):
                self.add(self._in_hand)

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """An error waits for the seals of the inputs before it, which their source may never give again."""
        try:
            yield
        except Exception as error:
            self._in_hand = None
            if not self._items:
                raise
            log.warning("map will raise %s once the earlier inputs have their seals", type(error).__name__)
            self._error = error

    def end(self) -> None:
        """There are no more inputs."""
        self._ended = True

    def due(self) -> Iterator[Item | None]:
        """The items to hand over before another input is taken. None stands for a wait while `must_wait`."""
        while self._items:
            if self.must_wait:
                yield None
            elif not _is_due(self._items[0]):
                return
            else:
                self._input_bytes -= len(self._items[0].input)
                self._held_up = max(0, self._held_up - 1)
                self._raising = [self._items.popleft()]
                yield self._raising[0]
                self._raising = []
        if self._error:
            raise self._error

    def look_ahead(self) -> None:
        if self._follows_fleet:
            self._size = max(self._size, READ_AHEAD)

    def follow(self, open_rounds: int, replaying: bool) -> bool:
        """Resize, and return whether it grew.

        A shard opens rounds only as slots come free. So a window that keeps as many inputs queued as there
        are rounds open doubles until the fleet is full, and then stays.
        """
        if not self._follows_fleet:
            return False
        wanted = FIRST_SIZE + open_rounds + min(open_rounds, MOST_QUEUED)
        before, self._open_rounds = self._size + self._held_up, open_rounds
        self._size = max(wanted, READ_AHEAD if replaying else 0, self._size * 7 // 8)
        items = self.items
        is_asking_again = bool(items) and items[0].asks > 0 and items[0].outcome is None
        self._held_up = min(MOST_QUEUED, sum(map(_is_due, items))) if is_asking_again else 0
        return self._size + self._held_up > before


def _is_due(item: Item) -> bool:
    return not item.is_held and item.outcome is not None
