"""A job of any size is backed up in pieces."""

from msgspec import Raw
from msgspec.msgpack import decode

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.backup import file, take
from tallyhouse.backup.survey import survey
from tallyhouse.replica.history.large_pages import PIECE_BYTES
from tallyhouse.wire.backup import ExportPiece, InputPage
from tests.operations.helpers import job_of


def test_a_large_job_comes_in_pieces_though_the_replica_that_sends_them_is_lost(cluster, tmp_path):
    sizes, restarted, meta = [], [], {"note": "x" * 4000}

    def ask(call, reply):
        if isinstance(call, ExportPiece) and call.offset and not restarted:
            restarted.extend(map(cluster.kill, cluster.names))
            cluster.start()
        sizes.append(len(raw := client.call(call, Raw)))
        return decode(raw, type=reply)

    with th.connect() as client:
        job = job_of(client, "large", 1, deadline=600)
        job.pause()
        job.enqueue({f"k{number}": number for number in range(2400)}, meta=meta)
        file.write(tmp_path / "backup", take.parts(ask))
    ((_, kept),) = survey(tmp_path / "backup").jobs
    assert [(each.key, each.meta) for each in kept.queue] == [(f"k{number}", meta) for number in range(2400)]
    assert restarted and max(sizes) < PIECE_BYTES + 100


def test_a_part_of_the_file_may_be_larger_than_a_frame(tmp_path):
    part = InputPage(shard=1, inputs={1: bytes(limits.LINK_FRAME_BYTES + 1)}, last=1, until=1, done=True)
    file.write(tmp_path / "backup", [part])
    assert list(file.read(tmp_path / "backup")) == [part]
