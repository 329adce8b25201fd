import itertools
from types import SimpleNamespace

from tallyhouse.node import children
from tallyhouse.node.children import MAX_BACKOFF_S, STEADY_S, Child


def test_a_restart_of_all_starts_none_beside_one_that_is_slow_to_stop(monkeypatch):
    """A new watcher ends a saved view's trial, after which an old front would serve by the wrong view."""
    pids, running, stopped = itertools.count(1), {}, set()

    def fork(config, name, main):
        running[name] = next(pids)
        return running[name]

    system = SimpleNamespace(
        WNOHANG=0,
        kill=lambda pid, number: stopped.add(pid),
        waitpid=lambda pid, flags: (0 if pid in running.values() else pid, 0),
        waitstatus_to_exitcode=int,
    )
    monkeypatch.setattr(children, "fork_process", fork)
    monkeypatch.setattr(children, "os", system)
    node, wanted = children.Children(None), dict.fromkeys(["front", "watcher"])
    node.converge(wanted)
    node.restart_all()
    node.converge(wanted)
    assert stopped == {1, 2}
    del running["watcher"]
    node.converge(wanted)
    assert running == {"front": 1}
    del running["front"]
    node.converge(wanted)
    assert running == {"front": 3, "watcher": 4}


def wait_after(child, life):
    child.ended(child.started + life)
    return child.due - child.started - life


def test_only_a_crash_loop_backs_off():
    child = Child()
    waits = [wait_after(child, 1) for _ in range(12)]
    assert waits[0] == 0 < waits[1] < waits[2] and waits[-1] == MAX_BACKOFF_S
    assert wait_after(child, STEADY_S) == 0
