import json
import math

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows
from tests.web.api import JOB, Api, until

pytestmark = pytest.mark.slow


@known("an input's hash covers the sign of a NaN, which JSON drops")
def test_a_nan_of_either_sign_is_the_same_input(crew):
    job = crew.job(th.Sum(), paused=True)
    first = job.submit(math.nan, key="k")
    try:
        assert job.submit(-math.nan, key="k").round == first.round
    except th.Conflict as error:
        shows("another input" in str(error))
        raise


@pytest.mark.parametrize(
    ("settings", "bare"), [({"fanout": 2**64}, OverflowError), ({"version": "\ud800"}, UnicodeEncodeError)]
)
@known("settings are encoded before they are checked")
def test_a_setting_that_cannot_be_encoded_is_invalid(crew, settings, bare):
    job = crew.job(th.Sum())
    with pytest.raises((th.Invalid, bare)) as error:
        job.update(**settings)
    shows(error.type is bare)


@known("settings are encoded before they are checked")
def test_a_setting_that_cannot_be_encoded_is_a_400(shared, crew):
    job, body = crew.job(th.Sum()), json.dumps({"spec": {"panel": {"x": 10**30}}})
    api = Api(shared)
    status = until(
        lambda: (status := api.open("PATCH", JOB.format(job=job.name), body).status) != 503 and status
    )
    shows(status == 500)
    assert status == 400


@known("a definition's size is not checked before it is sent")
def test_a_definition_that_no_frame_holds_is_too_large(crew):
    votes = {str(field): th.Vote([f"{n:0256}" for n in range(1024)]) for field in range(10)}
    with pytest.raises((th.TooLarge, th.ProtocolError)) as error:
        crew.job(votes)
    shows(error.type is th.ProtocolError and "is over the limit" in str(error.value))
    assert error.type is th.TooLarge


@known("a request's line holds 4 KiB")
def test_the_longest_name_and_key_can_be_read_over_http(shared, client, crew):
    name = "\N{GRINNING FACE}" * 200
    client.job(name, **crew.definition(th.Sum(), deadline=0.1)).submit(0, key=name).result(20)
    status, answer = Api(shared).send("GET", JOB + "/keys/{key}", job=name, key=name)
    shows(status == 400 and "lines of 4,096 bytes" in answer["message"])
    assert status == 200
