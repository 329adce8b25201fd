import pytest

from tests.client.test_paid_once import new_on_top
from tests.client.test_questions import ITEMS, gives, grades, panel
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("a generator whose first 16 keys are new gives no sign of its file's version")
def test_many_new_records_on_top_do_not_move_a_generator_to_another_version(crew, release):
    job = panel(crew, deadline=20)
    release("r1", gives(1)), release("r2", gives(2))
    list(job.map(ITEMS, version="r1"))
    job.submit(1000, key="smoke", version="r2").result(20)
    given = grades(job.map(iter(new_on_top(20).items()), window=16))
    shows(given == {("r2", 2): 80})
    assert given == {("r1", 1): 80}
