"""Commands that edit the folder of `init`, run side by side against a catalog in memory."""

import threading
from concurrent.futures import ThreadPoolExecutor

from tallyhouse.cli import admin
from tallyhouse.cli.nodes import renew
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import PROFILES, load_profile


def test_no_command_undoes_the_edits_of_another(tmp_path, monkeypatch):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abcd"})
    view = load_node(tmp_path / "a").view()
    monkeypatch.setattr(admin, "_call", lambda *_: view)
    monkeypatch.setattr(admin, "_change_view", lambda *_: view)
    commands = [(admin.add, f"{name}={name}.test:7000") for name in "efghij"]
    commands += [(admin.remove, "d", "--no-wait"), (renew,)]
    start = threading.Barrier(len(commands))

    def run(words):
        start.wait()
        words[0].main([str(tmp_path), *words[1:]], standalone_mode=False)

    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(run, commands))
    for name in PROFILES:
        profile = load_profile(tmp_path / f"{name}.toml")
        assert (sorted(profile.nodes), profile.ca) == (list("abcefghij"), (tmp_path / "ca.pem").read_text())
