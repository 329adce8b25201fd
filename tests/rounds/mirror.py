"""Adds up a machine's changes as a continuous backup does, and holds the sum to what a backup file has."""

from msgspec.msgpack import decode, encode

from tallyhouse.rounds.replicated.changes import JobSum, changes_between, changes_in, copy_of
from tallyhouse.rounds.replicated.rewind import rewound, unsealed
from tallyhouse.wire.mesh import round_key


class Mirror:
    def __init__(self):
        self.copies, self.sums = {}, {}

    def follow(self, machine):
        """Returns the bytes that were sent."""
        return sum(self._follow(machine, job) for job in machine.jobs.values() if job.state != "deleted")

    def _follow(self, machine, job):
        old, total = self.copies.get(job.id), self.sums.setdefault(job.id, JobSum(job.id))
        new = self.copies[job.id] = copy_of(machine, job, old)
        sent = encode(list(changes_between(old and old.rewound, new.rewound)))
        for change in changes_in(sent):
            total.add(change)
        assert decode(encode(total.job())) == decode(encode(rewound(machine, job)))
        inputs = total.inputs()
        for number, asked in enumerate(unsealed(machine, job), job.sealed + 1):
            if not asked.is_withdrawn and number not in new.shelved:
                assert inputs[round_key(job.id, number)] == asked.input
        return len(sent) - 1
