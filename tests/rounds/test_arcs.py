from collections import Counter

import pytest

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.presence.gateways import SPREAD, Session, preferred
from tallyhouse.wire.mesh import Supply


@pytest.mark.parametrize(("gateways", "shards"), [(13, 3), (18, 3), (40, 3), (14, 30), (180, 30)])
def test_every_gateway_serves_as_many_shards(gateways, shards):
    need = Need("judge", None, ())
    supply = {need: Supply(3000, 3000, 3000, room=(3000,))}
    sessions = [Session((0, f"n{n}"), (1, n), 0, 0, opened_at=0, supply=supply) for n in range(gateways)]
    arcs = [preferred(sessions, need, 2000, (index, shards)) for index in range(shards)]
    served = Counter(session.name for arc in arcs for session in arc)
    assert len(served) == gateways and len(set(served.values())) == 1
    assert min(map(len, arcs)) >= SPREAD
