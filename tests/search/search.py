"""Every ordered choice of faults, shortest first."""

from tests.search.case import EXCUSED, PASSED, Case, Strike
from tests.search.scenes import SCENES

# From one fault to the next: together, while messages are on their way, while a worker reconnects,
# as it leaves a silent node, and as its grace ends.
GAPS_S = 0.0, 0.03, 0.3, 1.6, 3.0


def extensions(case):
    """The cases that have one more fault, at the end."""
    scene = SCENES[case.scene]
    times = scene.points
    if case.strikes:
        last = case.strikes[-1].at
        times = sorted({round(last + gap, 2) for gap in GAPS_S} | {at for at in times if at > last})
    return [Case(case.scene, (*case.strikes, Strike(at, fault))) for at in times for fault in scene.faults]


def search(scenes, depth, judge_all=map, stride=1):
    """Yields each case and its verdict. A stride leaves out all but one in so many of the deepest cases.

    A case that has failed is not extended, and nor is one whose last fault struck nothing.
    """
    cases = [Case(scene) for scene in scenes]
    for faults in range(depth + 1):
        cases, sound = cases[::stride] if faults == depth else cases, []
        for case, verdict in zip(cases, judge_all(Case.judge, cases), strict=True):
            yield case, verdict
            if faults < depth and verdict.kind in (PASSED, EXCUSED):
                sound.append(case)
        cases = [longer for case in sound for longer in extensions(case)]
