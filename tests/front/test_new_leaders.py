from types import SimpleNamespace
from unittest.mock import Mock

from tallyhouse.front.server import Clients
from tallyhouse.wire.api import DescribeCluster, NewLeader


def test_only_the_clients_that_asked_and_are_still_here_are_told_of_a_new_leader():
    front = Mock(**{"mesh.recoveries.all": []})
    clients, (following, other, gone) = Clients(front), (Mock() for _ in range(3))
    for link in following, other, gone:
        clients.answer(link, DescribeCluster(follow=link is not other))
    clients.closed(gone)
    clients.tell_of_leader(*(Mock(greeting=SimpleNamespace(group=2, to=node)) for node in "ba"))
    following.send.assert_called_with(NewLeader(2, "b", "a"))
    assert not other.send.called and following.send.call_args not in gone.send.call_args_list
