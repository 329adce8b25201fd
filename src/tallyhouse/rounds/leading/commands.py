"""Clients' commands that wait for an entry, and how many of them one entry takes."""

from collections import Counter, deque
from collections.abc import Callable

from msgspec.msgpack import encode

from tallyhouse.rounds.leading.starting.admission import Admission
from tallyhouse.rounds.leading.tending import ENTRY_BYTES
from tallyhouse.rounds.replicated.entry import CheckedSubmit, Command, Entry, Feed, NewKeys, Rebind
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.shard_state import Answer
from tallyhouse.wire.calls import ChangeJob, CreateJob

ENTRY_COMMANDS = 2000
OPENS_AT_ONCE = 16  # of one job, in the entry that submits them
CHANGE_WEIGHT = 16_384  # bytes that a change counts as,
ROUND_WEIGHT = 100  # and for each round of its job that it may have to go through
KEY_WEIGHT = 512  # bytes that each of a batch's new keys counts as, besides its input
SUBMIT_BYTES = 200  # besides its input and key

Change = CreateJob | ChangeJob
Reply = Callable[[Answer | None], None]


class Commands(deque[tuple[Command, Reply]]):
    def take(self, entry: Entry, jobs: Jobs, admission: Admission) -> list[Reply]:
        """Moves the first of them into the entry, and returns their replies."""
        size, replies = 0, []
        passed: set[int] = set()  # jobs that have been changed, or whose further inputs will open in bulk
        opened: Counter[int] = Counter()
        while self and size < ENTRY_BYTES and len(entry.commands) < ENTRY_COMMANDS:
            command, reply = self.popleft()
            if isinstance(command, Change | Rebind):
                passed.add(command.job)
                size += CHANGE_WEIGHT
                if job := jobs.get(command.job):
                    rounds = len(job.labels) + job.submitted - job.opened + jobs.unretired[job.id]
                    size += ROUND_WEIGHT * rounds
            elif (
                isinstance(command, CheckedSubmit)
                and command.call.job not in passed
                and (job := jobs.get(command.call.job))
            ):
                if not command.call.withdraws:
                    command.opening = admission.open_at_once(job, command.call, entry.clock)
                opened[job.id] += 1
                if opened[job.id] == OPENS_AT_ONCE:
                    passed.add(job.id)
            elif isinstance(command, Feed) and command.job not in passed and _is_lone(command, jobs):
                command.opening = admission.open_at_once(jobs[command.job], None, entry.clock)
            entry.commands.append(command)
            replies.append(reply)
            size += _size_of(command)
        return replies


def _is_lone(feed: Feed, jobs: Jobs) -> bool:
    job = jobs.get(feed.job)
    return (
        job is not None and not job.has_queued and len(feed.inputs) == 1 and not feed.inputs[0].is_withdrawn
    )


def input_bytes(command: Command) -> int:
    if isinstance(command, NewKeys):
        return sum(map(len, command.inputs))
    if isinstance(command, Feed):
        return sum([len(asked.input) for asked in command.inputs])
    return len(command.call.input) if isinstance(command, CheckedSubmit) else 0


def _size_of(command: Command) -> int:
    """Roughly, in an entry."""
    if isinstance(command, CheckedSubmit) and not (command.earlier or command.call.meta):
        return len(command.call.input) + len(command.call.key or "") + SUBMIT_BYTES
    if isinstance(command, NewKeys | Feed):
        return input_bytes(command) + KEY_WEIGHT * len(command.inputs)
    return len(encode(command))
