from tallyhouse.worker.notebook import Notebook
from tests.known.symptom import known, shows
from tests.seats.test_saves_and_spend import confirm, sent, ticket


@known("every save is sent whole, so a worker can save faster than its link carries")
def test_700_large_states_are_each_confirmed_within_a_second_at_30_mb_a_second():
    notebook, now = Notebook(), 0.0
    for number in range(700):
        notebook.save(ticket(1)[:-2] + number.to_bytes(2), bytes(60_000), now)
    while notebook:
        some = sent(notebook, now)
        now += sum(len(note.save or b"") for note in some) / 30e6
        confirm(notebook, some, now)
    shows(now > 1)
