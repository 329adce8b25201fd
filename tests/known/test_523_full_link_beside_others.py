from tests.known.symptom import known, shows
from tests.seats.test_full_links import WHOLE, WITHOUT_THE_DEAD, Link
from tests.seats.test_roll_call import outcome


@known("a link that stops with no warning delivers the same bytes as a death wave")
def test_a_full_link_takes_no_seat_though_its_gateway_hears_other_workers():
    link = Link()
    link.submit()
    link.fill(1.2)
    link.run(1.6)
    shows(outcome(link.bench) == [WITHOUT_THE_DEAD])
    assert outcome(link.bench) == [WHOLE]
