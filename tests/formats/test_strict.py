"""No field of an entry, a snapshot or a command is dropped in silence, whichever struct has it."""

import pytest
import zstandard
from msgspec import Struct, to_builtins
from msgspec.msgpack import decode, encode
from msgspec.structs import astuple

from tallyhouse.catalog.commands import Command
from tallyhouse.catalog.service import CatalogService
from tallyhouse.catalog.state import Stored
from tallyhouse.errors import Invalid
from tallyhouse.formats.numbers import NewerFormatError
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, Entry, decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tests.upgrade import logs, pin

SHARD_LOGS = logs.read(pin.FOLDER / "shard-9.logs.xz")
CATALOG_LOG = logs.read(pin.FOLDER / "catalog-8.logs.xz")["changes"]


def spoilt(value, seen):
    """Copies of it as plain data, each with one more field in a struct of a kind that is not yet `seen`."""
    plain = decode(encode(value)) if isinstance(value, Struct | dict | list | tuple) else None
    if isinstance(value, Struct):
        config = value.__struct_config__
        if type(value) not in seen:
            seen.add(type(value))
            yield [*plain, 1] if config.array_like else plain | {"unknown": 1}
        places = range(config.tag is not None, len(plain)) if config.array_like else value.__struct_fields__
        parts = zip(places, astuple(value), strict=True)
    else:
        parts = () if plain is None else value.items() if isinstance(value, dict) else enumerate(value)
    for place, part in parts:
        for each in spoilt(part, seen):
            copy = plain.copy()
            copy[place] = each
            yield copy


def check_refused(read, copies):
    for copy in copies:
        with pytest.raises(ValueError, match=r"does not know|unknown field"):
            read(copy)


def names_of(kinds):
    return {kind.__name__ for kind in kinds}


def test_an_entry():
    seen = set()
    for data in (data for log in SHARD_LOGS.values() for data in log[:40]):
        check_refused(lambda copy: decode_entry(encode(copy)), spoilt(decode(data, type=Entry), seen))
    assert names_of(seen) >= {"Entry", "Open", "SeatLog", "SealRecord", "CheckedSubmit", "JobSpec"}


def test_a_later_format_is_named_whatever_it_holds():
    for entry in [FORMAT + 1, 0.0], [FORMAT + 1, "no clock"], [*to_builtins(Entry(FORMAT + 1, 0.0)), 1]:
        with pytest.raises(NewerFormatError, match=f"format {FORMAT + 1}.*upgrade it"):
            decode_entry(encode(entry))


def test_a_shards_snapshot():
    machine, seen = Machine(), set()
    for data in max(SHARD_LOGS.values(), key=len)[:40]:
        machine.apply(decode_entry(data))
    version, body = decode(snapshot.capture(machine)())

    def restore_with(place, part):
        snapshot.restore(encode((version, [*body[:place], part, *body[place + 1 :]])))

    def compressed(copy):
        return zstandard.compress(encode(copy))

    live = decode(zstandard.decompress(body[0]), type=snapshot._Live)
    check_refused(lambda copy: restore_with(0, compressed(copy)), spoilt(live, seen))
    for place, kind in (5, snapshot.Queued), (7, snapshot._Part):
        items = decode(zstandard.decompress(body[place][0]), type=list[kind])
        check_refused(lambda copy, place=place: restore_with(place, [compressed(copy)]), spoilt(items, seen))
    check_refused(snapshot.restore, [encode((version, [*body, 1]))])
    assert names_of(seen) >= {"_Live", "_StoredJob", "Names", "Queued", "_Part", "_StoredRound"}


def test_the_catalogs_commands_and_snapshot():
    service, seen = CatalogService(), set()
    for data in CATALOG_LOG:
        entry = decode(data, type=tuple[int, list[Command]])
        check_refused(lambda copy: service.apply(encode(copy), 0), spoilt(entry, seen))
        service.apply(data, 0)
    assert names_of(seen) >= {"Adopt", "View", "NodeInfo", "Mark"}
    stored, seen = decode(service.snapshot()(), type=tuple[int, Stored]), set()
    check_refused(lambda copy: service.restore(encode(copy), 0), spoilt(stored, seen))
    assert names_of(seen) >= {"Stored", "Listing", "TokenInfo", "View"}


def test_the_refusal_is_an_error_of_ours():
    with pytest.raises(Invalid, match="run the build that wrote it"):
        decode_entry(encode([*decode(encode(Entry(FORMAT, 0.0))), 1]))
