from tests.known.symptom import known, shows
from tests.seats.test_panels import panel_bench
from tests.seats.test_roll_call import outcome


@known("a panel's tags are filled one by one, with no full matching")
def test_a_panel_is_filled_by_just_enough_workers_whose_tags_overlap():
    bench = panel_bench(dict.fromkeys("wxyz", 1), deadline=2)
    for node, tags in zip("abca", ["xy", "yz", "zw", "wx"], strict=True):
        bench.hire(node, work_s=0, tags=list(tags))
    bench.submit()
    bench.run(3)
    shows(outcome(bench) == [("short", {"fresh": 3, "unoffered": 1})])
    assert outcome(bench) == [("complete", {"fresh": 4})]
