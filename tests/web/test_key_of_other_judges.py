import pytest

import tallyhouse as th
from tests.web.api import JOB, Api


@pytest.mark.slow
@pytest.mark.parametrize("change", [{"version": "v2"}, {"needs": ["gpu"]}])
def test_a_key_is_not_found_until_the_jobs_present_judges_have_it(shared, crew, change):
    crew.hire(lambda task, number: 1, 1, version="v1")
    api, job = Api(shared), crew.job(th.Sum(), fanout=1, deadline=30, version="v1")

    def read(expect):
        return api("GET", JOB + "/keys/{key}", expect=expect, job=job.name, key="k")

    job.submit(0, key="k").result(30)
    assert read(200)["value"] == 1
    job.update(**change)
    assert "present version" in read(404)["message"]
    job.update(version="v1", needs=[])
    assert read(200)["value"] == 1
