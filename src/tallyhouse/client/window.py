"""The caller's side of `map`: how many inputs it takes ahead of its reader, and the order of its answers.

Only the caller's thread adds and takes items, and only the client's loop finishes them. Each counter belongs
to one of the two, so neither takes a lock.
"""

import contextlib
import logging
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from numbers import Integral
from typing import Any, NamedTuple, TypeVar

from tallyhouse import limits, values
from tallyhouse.client.items import Item, Key, OnConflict
from tallyhouse.errors import Conflict, Invalid, JobClosed
from tallyhouse.model.job import check_name, encode_input
from tallyhouse.model.question import hashes_in_order
from tallyhouse.model.seal import SealRecord

FIRST_SIZE = 16
SAMPLE_KEYS = 1024
MOST_QUEUED = 4096  # inputs that a window keeps waiting for slots
MOST_QUEUED_BYTES = limits.JOB_INPUT_BYTES // 2  # so that they seldom have to wait on disk
MOST_DONE = 250_000  # answers that wait for an earlier input's
MOST_BYTES = 4096 * limits.MIB  # of those, and of inputs, which are kept in case they must be asked again

_AT_HAND: tuple[type[Any], ...] = list, tuple, deque, type({}.items())

T = TypeVar("T")
Pair = tuple[Key, Any]
Keyed = Mapping[str, Any] | Mapping[int, Any] | Iterable[Pair]

log = logging.getLogger("tallyhouse")


class Encoded(NamedTuple):
    """An input that its caller has had to encode already."""

    data: bytes


def key_text(key: Key) -> str:
    key = values.unwrapped(key)
    text = key if isinstance(key, str | bool) or not isinstance(key, Integral) else str(int(key))
    check_name("a key", text)  # type: ignore[arg-type]
    return str.__str__(text)  # plain, though NumPy's


def item_of(pair: Pair, place: int = 0) -> Item:
    if not isinstance(pair, tuple | list) or len(pair) != 2:
        cure = '; if each has its key, name that, as in key="id"' if isinstance(pair, Mapping) else ""
        raise Invalid(f"give a mapping or (key, input) pairs, not a {type(pair).__name__} alone{cure}")
    key, data = key_text(pair[0]), pair[1].data if type(pair[1]) is Encoded else encode_input(pair[1])
    return Item(key, data, *hashes_in_order(data), place, pair[0])


def pairs_of(inputs: Keyed) -> Iterable[Pair]:
    return inputs.items() if isinstance(inputs, Mapping) else inputs


def sample_of(keys: Sequence[T]) -> list[T]:
    """An even spread."""
    count = min(len(keys), SAMPLE_KEYS)
    return [keys[len(keys) * n // count] for n in range(count)]


def known_keys(inputs: object) -> list[str]:
    """A sample of the keys, if the inputs are all at hand. Bad ones fail in their turn."""
    if isinstance(inputs, Mapping):
        keys = list(inputs)
    elif isinstance(inputs, _AT_HAND):
        keys = [pair[0] for pair in inputs if isinstance(pair, tuple | list) and pair]
    else:
        return []
    sample = []
    for key in sample_of(keys):
        with contextlib.suppress(Invalid):
            sample.append(key_text(key))
    return sample


def drafts_among(inputs: object) -> set[int]:
    """The places of those whose keys come again, if the inputs are all at hand."""
    drafts, places = set[int](), dict[str, int]()
    for place, pair in enumerate(inputs) if isinstance(inputs, list | tuple | deque) else ():
        with contextlib.suppress(Invalid):
            if isinstance(pair, tuple | list) and pair:
                if (key := key_text(pair[0])) in places:
                    drafts.add(places[key])
                places[key] = place
    return drafts


class Window:
    """The items between the caller's iterator and its reader."""

    def __init__(self, size: int | None, ordered: bool = True, on_conflict: OnConflict | None = None) -> None:
        """With no size, it follows the fleet."""
        if size is not None and not 1 <= size <= limits.QUEUED_INPUTS:
            raise Invalid(f"window must be from 1 to {limits.QUEUED_INPUTS:,}, not {size!r}")
        self._follows_fleet, self._is_ordered, self._on_conflict = size is None, ordered, on_conflict
        self._size = size or FIRST_SIZE
        self.drafts = set[int]()  # see `drafts_among`
        self.on_closed: OnConflict | None = (
            None  # as `on_conflict`, for a key that a closed job has no round for
        )
        self._items: dict[int, Item] = {}  # by place
        self._done: deque[Item] = deque()  # in a window that keeps no order
        self._taken = self._given = self._taken_bytes = self._given_bytes = 0  # the caller's
        self._finished = self._finished_bytes = self._answer_bytes = self._open_rounds = 0  # the loop's
        self.has_ended = False  # it takes no more inputs
        self._error: Exception | None = None  # to raise, once the items in hand have been given
        self._raising: list[Item] = []  # those whose outcomes were errors
        self._in_hand: Pair | None = None  # taken from the source, and not yet an item

    @property
    def items(self) -> list[Item]:
        return list(self._items.values())

    @property
    def unanswered(self) -> list[Item]:
        """Those that have yet to get a round, and should."""
        return [item for item in self.items if not (item.is_answered or item.outcome or item.is_withdrawn)]

    @property
    def unsent(self) -> list[Pair]:
        """The inputs that got no round. Those that were cancelled are left out."""
        left = (item for item in self._raising + self.items if not item.is_answered)
        return [(item.given_key, values.decode(item.input)) for item in left if not item.is_withdrawn]

    @property
    def has_due(self) -> bool:
        if not self._is_ordered:
            return bool(self._done)
        first = self._items.get(self._given)
        return first is not None and first.is_done

    @property
    def must_wait(self) -> bool:
        """Whether the caller can neither take an answer nor add an input."""
        return bool(self._items) and (self.has_ended or self._is_full) and not self.has_due

    @property
    def _is_full(self) -> bool:
        """Answers that only wait for their turn take no room, and inputs whose rounds have opened less."""
        if not self._follows_fleet:
            return len(self._items) >= self._size
        unfinished, input_bytes = self._taken - self._finished, self._taken_bytes - self._finished_bytes
        return (
            unfinished >= self._size
            or len(self._items) - unfinished >= MOST_DONE
            or input_bytes * (unfinished - self._open_rounds) > MOST_QUEUED_BYTES * unfinished
            or input_bytes + self._answer_bytes - self._given_bytes >= MOST_BYTES
        )

    def add(self, pair: Pair) -> Item:
        item = self._items[self._taken] = item_of(pair, self._taken)
        item.is_draft = item.place in self.drafts
        self._taken += 1
        self._taken_bytes += len(item.input)
        return item

    def read(self, inputs: Keyed) -> Iterator[Item]:
        with self.reading():
            for self._in_hand in pairs_of(inputs):
                item, self._in_hand = self.add(self._in_hand), None
                yield item
                if self.has_ended:
                    return

    def keep_in_hand(self) -> None:
        """Ctrl-C may come while an input is being encoded."""
        last = self._items.get(self._taken - 1)
        with contextlib.suppress(Exception):
            if self._in_hand and not (last and last.given_key is self._in_hand[0]):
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

    def due(self) -> Iterator[Item | None]:
        """The items to hand over before another input is taken. None stands for a wait while `must_wait`."""
        while self._items:
            if self.has_due:
                item = self._items.pop(self._given if self._is_ordered else self._done.popleft().place)
                self._given += 1
                if isinstance(item.outcome, SealRecord):
                    self._given_bytes += len(item.outcome.result or b"")
                    yield item
                else:
                    self._pass_over(item)
            elif self.has_ended or self._is_full:
                yield None
            else:
                return
        if self._error:
            raise self._error

    def _pass_over(self, item: Item) -> None:
        """Out of order, an error has no turn, so it waits for the answers of the other inputs in hand."""
        error = item.outcome
        assert isinstance(error, Exception)
        self._raising.append(item)
        tell = self.on_closed if isinstance(error, JobClosed) else self._on_conflict
        if tell and isinstance(error, Conflict):
            tell(item.given_key, error)
            self._raising.pop()
        elif self._is_ordered:
            raise error
        else:
            self._error, self.has_ended = self._error or error, True

    def finish(self, item: Item) -> None:
        self._finished += 1
        self._finished_bytes += len(item.input)
        if isinstance(item.outcome, SealRecord):
            self._answer_bytes += len(item.outcome.result or b"")
            item.input = b""
        item.is_done = True
        if not self._is_ordered:
            self._done.append(item)

    def follow(self, open_rounds: int, in_transit: int) -> bool:
        """Resize, and return whether it grew. `in_transit` inputs are neither open nor waiting for slots.

        A shard opens rounds only as slots come free. So a window that keeps as many inputs queued as there
        are rounds open doubles until the fleet is full, and then stays.
        """
        if not self._follows_fleet:
            return False
        wanted = FIRST_SIZE + open_rounds + min(open_rounds, MOST_QUEUED) + min(in_transit, 4 * MOST_QUEUED)
        before, self._open_rounds = self._size, open_rounds
        self._size = max(wanted, self._size * 7 // 8)
        return self._size > before
