"""A trial's relays. Each writes down when its link moves, since its workers move with it and cannot tell."""

import re
import threading
from time import monotonic

from tests.relay.rig import RelayProcess

POLL_S = 0.02


class Relay(RelayProcess):
    def __init__(self, profile, sockets, folder, name, write):
        super().__init__(profile, sockets / name, folder / f"{name}.stderr")
        self.name, self._write, self._stop = name, write, threading.Event()
        self._watcher = threading.Thread(target=self._watch_link)

    def __enter__(self):
        super().__enter__()
        self._watcher.start()
        return self

    def __exit__(self, *error):
        self._stop.set()
        self._watcher.join()
        super().__exit__(*error)

    def _watch_link(self):
        with self.log.open() as log:
            while not self._stop.wait(POLL_S):
                for node in re.findall(r"linked to node '(.*)'", log.read()):
                    self._write("linked", self.name, node, monotonic())
