"""Of the inputs that one `map` with `replace` has for a key, the last must stay current. It is pure.

They go out in order. But one that is refused, lost, or tried on another version may be taken after a later
one, and so replace it. That one is then submitted once more, which finds the round that it has.
"""

from weakref import WeakValueDictionary

from tallyhouse.client.retries import Item


class Corrections:
    def __init__(self) -> None:
        self._lasts = WeakValueDictionary[tuple[str | None, str], Item]()  # by version and key

    def undone_by(self, replacing: list[Item], version: str | None) -> list[Item]:
        """The later inputs that these have just replaced."""
        undone: dict[str, Item] = {}
        for item in replacing:
            last = self._lasts.setdefault((version, item.key), item)
            if last.place <= item.place:
                self._lasts[version, item.key] = item
                undone.pop(item.key, None)
            elif last.input_hash != item.input_hash and not last.is_withdrawn:
                undone[item.key] = last
        return list(undone.values())
