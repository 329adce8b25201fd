import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tallyhouse.cli.recovery import _Survey
from tallyhouse.errors import TallyhouseError
from tallyhouse.front.recovery import read_sighting
from tests.catalog.test_layout import founded


def test_a_silent_joiner_holds_up_a_recovery_only_if_it_has_stored_something(tmp_path):
    mesh = Mock(view=replace(founded("abc"), joining={1: ["c"]}), links={}, obstacles={})
    mesh.config.name, mesh.config.files = "c", lambda group: [tmp_path / str(group)]

    def check():
        survey = _Survey(Mock(), [])
        survey._latest["c"] = asyncio.run(read_sighting(Mock(mesh=mesh)))
        survey.check_silent_replicas([], [1])

    check()
    (tmp_path / "1").mkdir()
    with pytest.raises(TallyhouseError, match="group 1 does not answer"):
        check()
