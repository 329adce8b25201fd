"""The calls that read a shard for a backup. Each docstring names the reply."""

from msgspec import Struct

from tallyhouse.wire.calls import Call
from tallyhouse.wire.history import Record


class ShardRead(Call, kw_only=True):
    shard: int
    index: int = 0  # a replica answers only once it has applied its log this far
    epoch: int = 0  # and only in this epoch, since an abandoned log has high indexes too


class ReadIndex(ShardRead, kw_only=True):
    """Place, from the leader: a place in the log that follows everything confirmed before the call."""


class Place(Struct, array_like=True):
    epoch: int
    index: int


class ExportJobs(ShardRead, kw_only=True):
    """JobPage, or a LargePage for it: the first jobs with ids above `after`."""

    after: int


class LargePage(Struct, tag=True, kw_only=True):
    name: bytes
    size_bytes: int


class ExportPiece(ShardRead, kw_only=True):
    """bytes: the next of a large page. Only the replica that made it has it."""

    name: bytes
    offset: int


class ExportInputs(ShardRead, kw_only=True):
    """InputPage: the first inputs of unsealed rounds whose keys are above `after`."""

    after: int
    until: int  # the key of the last round wanted of one job, so that a busy driver cannot keep it going


class ExportHistory(ShardRead, kw_only=True):
    """HistoryPage: the first records numbered above `after`."""

    after: int
    only_replacements: bool = False  # leave out records that cannot have taken the place of another


class ExportIds(ShardRead, kw_only=True):
    """JobIds."""


class Capture(Struct, frozen=True, array_like=True):
    """A replica's copy of its jobs. A call that names one goes only there, and is NotFound if that fails."""

    node: str
    backup: bytes  # random, and the same in the captures that follow from it
    id: bytes


class ExportChanges(ShardRead, kw_only=True):
    """ChangePage: the first, of what has changed in the jobs since that capture, or else of everything."""

    since: Capture | None = None


class ExportMoreChanges(ShardRead, kw_only=True):
    """ChangePage: a later page of that capture. They must be asked for in order."""

    capture: Capture
    page: int


class JobPage(Struct, tag=True, kw_only=True):
    shard: int
    jobs: list[bytes]  # each as it would stand if no round after its last seal had opened
    format: int  # of those, and of the records' bodies
    clock: float
    keep_names: float  # seconds for which the shard keeps workers' names
    index: int  # the place in the log that they were read at
    last: int  # what to ask for `after`, next
    done: bool
    stood_still: float = 0.0
    inputs_apart: bool = False  # the jobs' queues have empty inputs, which InputPages give
    seq: int = 0  # the last record of history that they had written
    epoch: int = 0


class ChangePage(Struct, tag=True, kw_only=True):
    shard: int
    changes: bytes  # a list of those in rounds/replicated/changes.py
    capture: Capture
    starts_afresh: bool  # nothing that came before this page counts
    done: bool
    shard_state: JobPage  # with no jobs


class JobIds(Struct, tag=True, kw_only=True):
    """The jobs that a shard has. A deleted job's records may be missing from any page that came before."""

    shard: int
    ids: list[int]


class InputPage(Struct, tag=True, kw_only=True):
    shard: int
    inputs: dict[int, bytes]  # by round key
    last: int  # what to ask for `after`, next
    until: int  # and for `until`
    done: bool


class HistoryPage(Struct, tag=True, kw_only=True):
    shard: int
    records: list[Record]
    last: int
    done: bool  # the replica had nothing newer
    after: int = 0  # as it was asked for
    head: int = 0  # the newest record that the replica knew of
    only_replacements: bool = False  # as it was asked for


Export = (
    ExportInputs | ExportJobs | ExportPiece | ExportHistory | ExportIds | ExportChanges | ExportMoreChanges
)
BackupCall = ReadIndex | Export
