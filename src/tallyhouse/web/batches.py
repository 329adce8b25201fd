"""Submits many rounds in one request, since a request costs more than a small round does."""

from msgspec.json import encode
from msgspec.structs import asdict

from tallyhouse import limits
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.web.batch_shapes import Batch
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import on_job
from tallyhouse.web.shapes import NewRound, Problem
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import BATCH_BYTES, Submit, SubmitMany, Taken, new_request
from tallyhouse.wire.link import decoder


@on_job
async def submit_batch(x: Exchange, job: JobInfo) -> bytes:
    """Submit several rounds. Each is taken or refused as it would be alone, in order."""
    submits = [as_submit(job, new) for new in x.body.rounds]
    size = sum(len(submit.input) for submit in submits)
    limits.check_size("the total of the batch's encoded inputs", size, BATCH_BYTES)
    call = SubmitMany(job=job.id, submits=submits)
    taken: Taken = decoder(Taken).decode(await x.ask(Forward(shard=job.shard, call=call)))
    rounds = [each if isinstance(each, int) else Problem(each.error, each.message) for each in taken.answers]
    return encode(Batch(rounds, taken.sealed))


def as_submit(job: JobInfo, new: NewRound) -> Submit:
    """`new` is as `bodies.parse` leaves it."""
    options = asdict(new)
    data, input_hash = options.pop("input")
    options["version"] = options["version"] or UNDECIDED
    return Submit(job=job.id, input=data, input_hash=input_hash, request=new_request(), **options)
