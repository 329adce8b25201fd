from tests.known.symptom import known, shows
from tests.liveness.test_uploads import MBIT, Uploader


@known("until its value ends, a worker that does not pace its bytes sends the same whether it runs or not")
def test_a_worker_of_protocol_1_that_freezes_during_an_upload_is_not_live_two_seconds_later():
    uploader = Uploader(MBIT, up_to=1)
    uploader.run(0.1)
    uploader.worker.freeze()
    shows(uploader.run(2)[-1])
