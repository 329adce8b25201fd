"""A bug that is patched into the product from outside, with the story that brings it out."""

import math
import re
from contextlib import contextmanager, nullcontext
from typing import Any, NamedTuple
from unittest.mock import patch

from tallyhouse.rounds.leading.presence.hearing import Hearing
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tests.sim.system.promises import Broken
from tests.sim.system.workloads import Workload
from tests.sim.system.world import simulate

BUGS = {}


class Story(NamedTuple):
    """Work and faults that are so narrow that a good share of all seeds tell the same story."""

    workload: Workload
    faults: tuple[str, ...]
    setting: Any = nullcontext  # makes a context that brings bugs out, in which the right code is still right
    excused: str = "$^"  # a pattern for the findings that the setting itself causes
    check: Any = None  # yields findings from what was seen, by a rule that holds only in so narrow a story
    guarded: Any = None  # the same story, before `unguarded`

    def but(self, *faults, **work):
        return self._replace(workload=self.workload._replace(**work), faults=faults or self.faults)

    def under(self, setting, excused="$^"):
        return self._replace(setting=setting, excused=excused)

    def unguarded(self):
        """Without the waits for stranded workers and by name, which hide the loss of any briefer guard."""

        @contextmanager
        def setting():
            with (
                self.setting(),
                patch.object(Hearing, "all_back", lambda *_: math.inf),
                patch.object(Sessions, "missing", lambda *_: set()),
                patch("tests.sim.system.evidence.STRANDED_S", 0.0),
            ):
                yield

        return self._replace(setting=setting, guarded=self)

    def expecting(self, check):
        return self._replace(check=check)

    def findings(self, seed):
        """The number of a promise and a text, for each breach that this seed shows."""
        try:
            with self.setting():
                seen = simulate(seed, only=self.faults, workload=self.workload)
        except Broken as broken:
            return [found for found in broken.findings if not re.search(self.excused, found[1].split(":")[0])]
        except Exception as error:  # one of the product's own guards came first
            return [(0, repr(error))]
        return [(4, text) for text in self.check(seen)] if self.check else []


class Bug(NamedTuple):
    owner: Any
    name: str
    wrong: Any  # takes the right function, then its arguments
    story: Story
    finding: str  # that it must be caught by, as a pattern within "promise N: text"

    def planted(self):
        right = getattr(self.owner, self.name)
        return patch.object(self.owner, self.name, lambda *given, **named: self.wrong(right, *given, **named))

    def is_caught(self, seed):
        with self.planted():
            return self.is_among(self.story.findings(seed))

    def is_among(self, findings):
        return any(
            re.search(self.finding, f"promise {promise}: {text.splitlines()[0]}")
            for promise, text in findings
        )


def bug(owner, name, story, finding):
    return lambda wrong: BUGS.setdefault(wrong.__name__, Bug(owner, name, wrong, story, finding))
