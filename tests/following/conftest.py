import pytest

import tallyhouse as th
from tests.client.conftest import client, crew, shared  # noqa: F401


class Stages:
    """Three workers for one test's jobs. A first stage gives the input's `n`, and a later one adds 1."""

    def __init__(self, crew):  # noqa: F811
        self.crew = crew
        self.calls = []  # of later stages
        self.failing = set()  # jobs' names, each with a key and perhaps a seat

    def hire(self, version=None):
        self.crew.hire(self._answer, 3, version)

    def _answer(self, task, _):
        if task.source:
            self.calls.append(task)
        if self.failing & {(task.job, task.key), (task.job, task.key, task.seat)}:
            raise th.Abstain("not this one")
        return task.source.value + 1 if task.source else task.input["n"]

    def job(self, source=None, **settings):
        usual = {"fanout": 1, "quorum": 1, "deadline": 20, "source": source}
        return self.crew.job(th.Sum(), **usual | settings)


@pytest.fixture
def unstaffed(crew):  # noqa: F811
    return Stages(crew)


@pytest.fixture
def stages(unstaffed):
    unstaffed.hire()
    return unstaffed
