"""What a shard's leader must know of its process and cluster. The replica keeps it current."""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from tallyhouse import limits
from tallyhouse.rounds.leading.closing.allowance import Stopwatch
from tallyhouse.rounds.leading.closing.name_marks import NameMarks
from tallyhouse.rounds.leading.presence.gateways import Name
from tallyhouse.rounds.replicated.state import Job


def _fail(key: int, error: Exception) -> None:
    raise error


@dataclass(slots=True)
class Surroundings:
    is_gone: Callable[[Name], bool]  # whether a silent gateway is beyond the other replicas' reach too
    stopwatch: Stopwatch = lambda: 0.0
    node: str = ""  # that this replica runs on
    silent_s: Callable[[str], float] = lambda node: 0.0  # how long nothing has come from a node
    is_starved: Callable[[], bool] = lambda: False  # this process: see stalls.py
    blocked: str = ""  # why no round may open
    disk_refusal: Callable[[Job], str] = lambda job: ""  # why none of one job's may
    memory_bytes: int = 512 * limits.MIB  # its budget: see starting/memory.py
    store_alarm: str = ""  # why this node cannot reach the store
    network_lag_s: float = 0.0  # see replica/crowding.py
    hardware_s: Callable[[], float] = lambda: 0.0  # of the last commit's time, that no shedding would save
    stretch: float = 1.0  # of the time between entries
    phase: float = 0.0  # the time of one tick on the shard's clock
    nodes: int = 1  # in the cluster, not counting those that are leaving it
    members: Collection[str] = ()  # the names of all its nodes
    groups: Sequence[Sequence[str]] = ()  # the replicas' nodes, of the catalog and of each shard
    wall_time: Callable[[], float] = lambda: 0.0
    age_s: Callable[[float], float] = lambda clock: 0.0  # of a reading of the shard's clock
    place: tuple[int, int] = (0, 1)  # this shard's index, and the number of shards
    # Overload control keeps these here, and followers copy their leader's, so they outlast an election.
    start_rate: float = math.inf
    pressure: float = 0.0
    is_disk_behind: bool = False  # with its history, which is then given nothing that can wait
    marks: NameMarks = field(default_factory=NameMarks)
    on_error: Callable[[int, Exception], None] = _fail  # in a look at the round with this key
    on_supply: Callable[[], None] = lambda: None  # a gateway has counted some workers anew

    def wall_time_at(self, clock: float) -> float:
        """The process may have stalled since the shard's clock read that."""
        return self.wall_time() - self.age_s(clock)

    @property
    def is_overloaded(self) -> bool:
        return self.start_rate < math.inf
