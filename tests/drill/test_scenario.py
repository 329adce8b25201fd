from pathlib import Path

import pytest

from tallyhouse.drill import scenario
from tallyhouse.errors import Invalid

SCENARIOS = Path(__file__).parents[2] / "scenarios"
BASE = """
duration_s = 20
[[workers]]
count = 10
work_ms = { median = 10, p99 = 50 }
[[jobs]]
count = 2
fanout = 5
every_s = 1
deadline_s = 2
"""


def event(**keys):
    return "[[events]]\n" + "".join(f"{key} = {value!r}\n" for key, value in ({"at_s": 1} | keys).items())


def damage(**keys):
    return event(**{"do": "kill_node", "target": "leader", "for_s": 5, "disk": "empty"} | keys)


@pytest.mark.parametrize("path", sorted(SCENARIOS.glob("*.toml")), ids=lambda path: path.stem)
def test_a_file_reads_the_same_with_a_bom_and_crlf(path, tmp_path):
    saved = tmp_path / path.name
    saved.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert scenario.load(saved) == scenario.load(path)


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ("sede = 1" + BASE, "unknown key `sede`"),
        (BASE + "fanuot = 3", "unknown key `fanuot`"),
        (BASE + "quorum = 1.5", "jobs[0].quorum"),
        (BASE + event(do="restart_node", target="d", for_s=1), "one of a, b, c"),
        (BASE + event(do="restart_node", target="each", for_s=1000), "past duration_s"),
        (BASE + "floor = nan", "jobs[0].floor"),
        (BASE + "aggregate = 'mean'", "jobs[0].aggregate"),
        (BASE + "aggregate = 'vector_mean'\nvalue_bytes = 6", "value_bytes"),
        (BASE.replace("p99 = 50", "p99 = 5"), "work_ms"),
        (BASE.replace("duration_s = 20", ""), "duration_s"),
        (BASE.replace("count = 10", "count = 10\nslots = 2").replace("every_s = 1", "every_s = 0"), "slots"),
        (BASE + "[cluster]\nreplicas = 4", "cluster.replicas"),
        (BASE + event(do="explode"), "explode"),
        (BASE + event(do="pause_node", target="leader", for_s=1, disk="old"), "unknown key `disk`"),
        (BASE + event(do="pause_workers", fraction=0.1), "for_s"),
        (BASE + event(do="kill_workers", fraction=0.1, repeat=2), "every_s"),
        (BASE + event(do="kill_workers", fraction=0.1, at_s=21), "at_s"),
        (BASE + event(do="add_workers", count=1, pool=1), "events[0].pool"),
        (BASE + event(do="starve_node", target="all", for_s=1), "share"),
        (BASE + event(do="starve_node", target="all", for_s=1, share=0), "events[0].share"),
        (BASE + event(do="kill_relays", fraction=0.1, for_s=1, pick="zone"), "unknown key `pick`"),
        (BASE + damage(target="gateway"), "disk"),
        (BASE + damage(target="majority"), "majority of disks"),
        (BASE + damage() + damage(at_s=3, disk="old"), "majority of disks"),
        (BASE + damage(repeat=2, every_s=4), "majority of disks"),
        (BASE + "[expect]\nspeed = { max = 1 }", "unknown key `speed`"),
        (BASE + "[expect]\nrounds = { most = 1 }", "most"),
        (BASE + "[expect]\nrounds = {}", "expect.rounds"),
        (BASE + "[[", "end of document"),
    ],
)
def test_an_error_names_its_cause(text, named):
    with pytest.raises(Invalid) as error:
        scenario.parse(text)
    assert named in str(error.value)


def test_a_minority_of_disks_may_be_damaged():
    scenario.parse(BASE + damage(repeat=2, every_s=10))
    scenario.parse(BASE + "[cluster]\nreplicas = 5\n" + damage() + damage(at_s=2))


def test_repeats_are_laid_out_in_order():
    text = BASE + event(do="kill_workers", fraction=0.1, repeat=3, every_s=4) + damage(at_s=6)
    assert [each.at_s for each in scenario.parse(text).timeline()] == [1, 5, 6, 9]


def test_scaling_keeps_each_workers_load():
    storm = scenario.scaled(scenario.load(SCENARIOS / "storm.toml"), 0.1)
    assert (storm.workers[0].count, storm.jobs[0].count, storm.jobs[0].fanout) == (4000, 50, 2000)
    assert storm.events[5].count == 1200
    assert (storm.expect["results_per_s"].min, storm.expect["answer_ms_p99"].max) == (47_500, 1000)
