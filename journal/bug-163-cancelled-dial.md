# Bug 163: a cancelled dial left a dead link, so a replica crashed or stayed cut off

**Found by** an independent model tester of the operator's tools. It was also the likely cause of a hang, now and then, in
`test_a_dead_node_is_replaced_and_a_gateway_only_node_comes_and_goes`.

**How it showed.** A replica that started on a starved machine exited with "the handler is closed", or logged that on
every new link and never caught up, so that `node remove` did not return.

**Cause.** A link sent its greeting from `connection_made`, while its dial was still inside `create_connection`. If the
answer was read in the turn in which `Mesh.hurry`, a new view or the dial's time limit cancelled the dial, the link had
opened and been registered. uvloop then drops the socket without calling `connection_lost`.

**Fix.** `dial` sends the greeting, after `create_connection` has returned. Until then a link cannot open and has no timer.
From then on a cancel closes it in the ordinary way. That covers every canceller, and clients' links too.

**Test.** `tests/wire/test_cancelled_dials.py` cancels a dial in each turn of a starved loop. Two of its four cases failed before.

**Cost.** One more turn of the loop for each dial. Not measured.
