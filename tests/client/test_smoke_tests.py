"""One version has graded a file, and another only its first records."""

import pytest

import tallyhouse as th
from tests.client.test_questions import ITEMS, gives, grades, panel, raises, release  # noqa: F401

pytestmark = pytest.mark.slow
# ruff: noqa: F811

PAIRS = list(ITEMS.items())


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_generator_of_the_file_pays_for_nothing_and_is_told_to_name_its_version(crew, release, is_closed):
    job = panel(crew, deadline=20)
    release("r1", gives(1)), release("r2", gives(2))
    list(job.map(PAIRS, version="r1"))
    list(job.map(PAIRS[:40], version="r2"))
    if is_closed:
        job.close()
    with pytest.raises(th.Conflict, match=r"'r1'.*[Nn]ame"):
        list(job.map(iter(PAIRS)))
    assert grades(job.map(iter(PAIRS), version="r1")) == {("r1", 1): 60}
    assert job.info().submitted == 100


def test_a_closed_job_gives_the_files_seals_though_one_of_the_first_is_short(crew, release):
    job = panel(crew, deadline=20)
    release("r1", lambda task: raises(task) if task.input == 3 else 1), release("r2", gives(2))
    list(job.map(PAIRS, version="r1"))
    list(job.map(PAIRS[:20], version="r2"))
    job.close()
    seals = list(job.map(PAIRS))
    assert seals.pop(3).status == "short" and grades(seals) == {("r1", 1): 59}


def test_a_closed_job_that_no_one_version_has_graded_names_the_other(crew, release):
    job = panel(crew, deadline=20)
    release("r1", gives(1)), release("r2", gives(2))
    list(job.map(PAIRS[:40], version="r1"))
    list(job.map(PAIRS[40:], version="r2"))
    job.close()
    with pytest.raises(th.JobClosed, match="'r2' graded key 'item-40'"):
        list(job.map(PAIRS))
    assert grades(job.map(PAIRS[40:])) == {("r2", 2): 20}
