"""Which format a group writes, and what moves it."""

import pytest
from msgspec.structs import replace

from tallyhouse.catalog.commands import Adopt, Reshape
from tallyhouse.catalog.state import Catalog, Stored
from tallyhouse.formats.numbers import FIRST_KEPT_FORMAT, Formats
from tallyhouse.model.audit import Author
from tallyhouse.rounds import shard as shards
from tallyhouse.rounds.replicated import shard_state
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.wire.api import FinalizeUpgrade
from tests.catalog.test_service import VIEW
from tests.rounds.bench import new_shard

OLD, NEW = Formats(10, 9), Formats(11, 11)


@pytest.fixture
def catalog():
    catalog = Catalog(Stored())
    catalog.apply(Adopt(view=VIEW, tokens=[]))
    catalog.apply(FinalizeUpgrade(formats=OLD))
    assert catalog.stored.view == VIEW
    return catalog


def test_a_view_that_adds_a_shard_gives_it_the_format_in_force(catalog):
    catalog.apply(Reshape(view=replace(VIEW, version=VIEW.version + 1)))
    assert catalog.stored.view.formats == OLD


def test_the_switch_is_made_once_and_no_view_undoes_it(catalog):
    for formats in NEW, NEW, OLD:
        catalog.apply(FinalizeUpgrade(formats=formats, author=Author("admin", 1.0)))
    assert catalog.stored.view == replace(VIEW, version=VIEW.version + 1, formats=NEW)
    assert [(event.token, event.count) for event in catalog.audit.events] == [("admin", 1)]
    catalog.apply(Adopt(view=replace(VIEW, version=1 << 40, formats=OLD), tokens=[], gap=1))
    assert catalog.stored.view.formats == catalog.stored.formats == NEW


def test_a_new_shard_logs_its_format_at_once_and_is_still_new():
    shard = new_shard()
    shard.wanted_format = lambda: FORMAT
    shard.lead(1, 5.0)
    shard.apply(shard.propose(5.0), 5.0)
    assert (shard.machine.migrated_to, shard.machine.clock) == (FORMAT, 0.0)
    assert shard.propose(5.0) is None


@pytest.mark.parametrize(
    ("applied", "wanted", "written"),
    [
        (0, 0, FORMAT + 1),  # a new cluster, or a restored one
        (FIRST_KEPT_FORMAT - 1, 0, FORMAT + 1),
        (0, FORMAT, FORMAT),  # a shard that is added during an upgrade
        (FORMAT, 0, FORMAT),
        (FORMAT, FORMAT + 1, FORMAT + 1),
        (FORMAT + 1, FORMAT, FORMAT + 1),  # its node's view is old
        (FORMAT + 1, FORMAT + 2, FORMAT + 1),
    ],
)
def test_what_a_leader_of_the_next_release_writes(monkeypatch, applied, wanted, written):
    for module in shards, shard_state:
        monkeypatch.setattr(module, "FORMAT", FORMAT + 1)
    shard = new_shard()
    shard.machine.migrated_to, shard.wanted_format = applied, lambda: wanted
    assert shard.next_format == written
