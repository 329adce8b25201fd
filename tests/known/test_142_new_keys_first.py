import pytest

import tallyhouse as th
from tests.client.test_paid_once import new_on_top
from tests.client.test_questions import ITEMS, gives, grades, panel
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("a generator whose first 16 keys are new cannot say which of two files it goes on with")
def test_a_generator_with_new_records_on_top_stays_with_a_version_that_graded_less_of_the_job(crew, release):
    job = panel(crew, deadline=20)
    release("r1", gives(1)), release("r2", gives(2))
    list(job.map(ITEMS, version="r1"))
    list(job.map({f"other-{n}": 1000 for n in range(120)}, version="r2"))
    try:
        assert grades(job.map(iter(new_on_top(20).items()), window=16)) == {("r1", 1): 80}
    except th.Conflict as error:
        shows("version=" in str(error))
        raise


@pytest.mark.slow
@known("a generator whose first keys two versions have graded cannot say which has the rest")
def test_a_generator_stays_with_its_files_version_after_a_smoke_test_past_its_window(crew, release):
    job, pairs = panel(crew, deadline=20), list(ITEMS.items())
    release("r1", gives(1)), release("r2", gives(2))
    list(job.map(pairs, version="r1"))
    list(job.map(pairs[:20], version="r2"))
    got = grades(job.map(iter(pairs), window=16))
    shows(got == {("r2", 2): 60})
    assert got == {("r1", 1): 60}
