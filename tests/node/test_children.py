from tallyhouse.node.children import MAX_BACKOFF_S, STEADY_S, Child


def wait_after(child, life):
    child.ended(child.started + life)
    return child.due - child.started - life


def test_only_a_crash_loop_backs_off():
    child = Child()
    waits = [wait_after(child, 1) for _ in range(12)]
    assert waits[0] == 0 < waits[1] < waits[2] and waits[-1] == MAX_BACKOFF_S
    assert wait_after(child, STEADY_S) == 0
