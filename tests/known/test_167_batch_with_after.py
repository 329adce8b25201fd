import pytest

from tests.client.test_questions import gives, panel, raises
from tests.known.symptom import known, shows
from tests.web.api import JOB, Api


@pytest.mark.slow
@known("`after` fixes its rounds' numbers, so none can be asked again under another version")
def test_an_http_batch_with_after_is_not_given_to_a_broken_version(shared, crew, release):
    job, is_broken = panel(crew, deadline=20), {}

    def answer_as(version):
        """Whichever is asked first is the broken one."""
        return lambda task: (raises if is_broken.setdefault(version, not is_broken) else gives(1))(task)

    release("r1", answer_as("r1")), release("r2", answer_as("r2"))
    rounds = [{"input": n, "after": n} for n in range(4)]
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)
    statuses = {job.seal(number, timeout=30).status for number in batch["rounds"]}
    shows(statuses == {"short"} and is_broken == {batch["version"]: True})
    assert statuses == {"complete"}
