from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.records import key_label
from tallyhouse.wire.calls import CreateJob, Submit
from tests.rounds.bench import spec_of


def test_each_label_is_found_alone_whatever_the_highest_bit_of_its_hash(monkeypatch):
    monkeypatch.setattr("tallyhouse.limits.QUEUED_INPUTS", 1)
    jobs = Jobs(lambda *_: None)
    jobs.follow_format(10)
    job, keys = jobs.create(CreateJob(job=1, name="j", spec=spec_of()), 0.0), list("abcdefghijklmnop")
    for number, key in enumerate(keys):
        call = Submit(job=1, input=b"\0", request=key.encode(), key=key)
        jobs.submit(CheckedSubmit(call, 0, searched=number, may_spool=True), 0.0)
    jobs.spools.finish_entry(jobs)
    assert [job.spool.places_of([key_label(key)]).tolist() for key in keys] == [[], *([n] for n in range(15))]
