"""The stated limits. Input past one gets a quick refusal that names it."""

from tallyhouse.errors import TooLarge

MIB = 1 << 20

INPUT_BYTES = MIB  # one round's encoded input
VALUE_BYTES = MIB  # one worker's encoded result
RESULT_BYTES = 4 * MIB  # a combined result that its seal holds; a larger one is stored apart
ROUND_BYTES = 64 * MIB  # the fresh values that one round holds; it may hold half as much again of late ones
FANNED_INPUT_BYTES = 256 * MIB  # an input times its fan-out
OBJECT_BYTES = 2 << 30  # one stored value or blob
JOB_OBJECTS = 200_000  # of one job, that are being uploaded or that its unsealed rounds name,
SHARD_OBJECTS = 400_000  # and of all a shard's jobs
TASK_BYTES = 6 * MIB  # a following job's input, together with its source's seal
META_BYTES = 4096  # the names and text of one input's `meta`
STATE_BYTES = 64 << 10  # the encoded state that a task saves
SHARD_BYTES = 256 * MIB, 4096 * MIB  # the least and the most that its budget for memory may be
NOTE_NAMES = 64  # in one `meta`, and of the amounts that one job spends
AMOUNT_CHARS = 64  # the name of an amount
ERROR_BYTES = 2000  # the text of a handler's error
NAME_CHARS = 200  # a job, key, handler, version, worker, tag or zone
VERSIONS = 32  # of one handler that a gateway tells apart, for jobs that name none
EARLIER_ROUNDS = 32  # that a key remembers besides its latest
TAGS = 64  # tags, and handlers, of one worker or job
FANOUT = 65_000
SEATS_PER_WORKER = 1024
ATTEMPTS = 16  # workers that one seat is offered to
SLOTS = 30_000  # tasks that one worker runs at once
ROUNDS = 0xFFFFFEFF  # of one job, ever: a receipt is a round's number in 32 bits, below the refusals' codes
OPEN_ROUNDS = 256  # of a periodic job, and the least that any other may have; further inputs queue
SUBMITTED_ROUNDS = 1 << 18  # the most open rounds of a job with no period,
SUBMITTED_SEATS = 1 << 21  # and the most seats in those past OPEN_ROUNDS
UNSEALED_ROUNDS = 1 << 20  # of one job, from its earliest open round to its latest, settled ones included
SEALED_ROUNDS = 100_000  # of one job, that are still in memory for late work
QUEUED_INPUTS = 30_000  # of one job, in memory
SPOOLED_INPUTS = 1_000_000  # that it may queue behind those, on disk,
SPOOLED_BYTES = 16 << 30  # and their size
SHARD_SPOOLED_INPUTS = 4_000_000  # of all a shard's jobs
JOB_INPUT_BYTES = 64 * MIB  # in memory: one job's standing input, queued inputs and open rounds' inputs
SHARD_INPUT_BYTES = 256 * MIB  # the same of all a shard's jobs
JOBS = 20_000  # of one shard
FOLLOWERS = 64  # of one job
STAGES = 16  # jobs in one chain
ROUND_SEATS = 800  # besides its own, a round counts as this many seats of a shard's load
WAIT_S = 30.0  # that one read may wait for a seal
HELLO_BYTES = 64 << 10  # the first frame, read before the token is checked
STRANGERS = 2048  # connections to one process that have shown no token; one more pushes out the oldest
WORKER_FRAME_BYTES = 4 * MIB
RELAY_WORKERS = 4095  # connections to one relay
RELAY_KEPT_BYTES = 256 * MIB  # of the tasks and results that one relay holds until their outcomes
RELAY_LINKS = 4095  # links, standbys included, to one gateway
LINK_FRAME_BYTES = 80 * MIB  # between nodes, and from a node to a client
CALL_BYTES = 2 * MIB  # from a client to a node


def needs_store(what: str, size: int, limit: int) -> TooLarge:
    return TooLarge(f"{what} is {size:,} bytes; the limit is {limit:,} unless the cluster has a --store")


def check_size(what: str, size: int, limit: int, unit: str = "bytes") -> None:
    if size > limit:
        raise TooLarge(f"{what} is {size:,} {unit}; the limit is {limit:,}")
