"""Checks one job's answers, for tests that run their own cluster and readers in place of a `Trial`."""

import msgspec

import tallyhouse as th
from tests.promises import check_answers, check_times, report
from tests.promises.clients import describe_seal, fingerprint
from tests.promises.record import Record

CHECKS = (
    check_answers.counted_once,
    check_answers.same_for_all,
    check_answers.results_are_what_was_sent,
    check_times.status_adds_up,
)


def history_lines(cluster, name, began):
    """The record's lines for all that each node holds of a finished job, whose aggregate is `Sum`."""
    yield ["end", began]
    for node in cluster.names:
        with th.connect(cluster.profile("admin"), node=node, timeout=30) as client:
            job, is_first = client.job(name), node == cluster.names[0]
            if is_first:
                yield ["job", name, msgspec.structs.asdict(job.spec) | {"aggregate": "sum", "first": began}]
            seals = list(job.seals(follow=False))
            yield ["kept", node, name, [seal.round for seal in seals]]
            for seal in seals:
                listed = seal.contributors()
                yield ["copy", node, name, seal.round, began, fingerprint(seal.record), fingerprint(listed)]
                if is_first:
                    yield ["seal", name, seal.round, describe_seal(seal, listed, "sum")]


def broken(lines):
    """What those lines and the workers' own show of promises 1, 2 and 4, as lines of text."""
    record = Record(lines)
    return report.describe(record, [finding for check in CHECKS for finding in check(record)])
