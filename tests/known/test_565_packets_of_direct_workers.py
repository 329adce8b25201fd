from tests.known.symptom import known, shows
from tests.relay.test_spacing import planned


@known("a worker that dials a node must beat four times a second, and cannot be slowed")
def test_a_node_keeps_to_its_budget_of_packets_while_a_tenth_of_its_relays_are_down():
    """Of 555, with 40 workers each, as for 5,000 machines on nine nodes."""
    assert not planned((555, 0, 555, 0)).is_exceeded
    shows(planned((500, 0, 500, 55 * 40)).is_exceeded)
