"""Holds the source to what docs/architecture.md says of it."""

import ast
import re
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "src/tallyhouse"
MODULES = [path for path in SOURCE.rglob("*.py") if path.parent != SOURCE or not path.stem.startswith("__")]
FILES = [*MODULES, *SOURCE.rglob("*.[ch]")]

PURE = {"aggregates", "catalog", "consensus", "gateway", "liveness", "model", "relay", "rounds", "values"}
SHELLS = {SOURCE / "gateway/server.py", SOURCE / "relay/server.py", SOURCE / "relay/metrics.py"}
CORES = {SOURCE / "worker/core.py", SOURCE / "worker/dialer.py"}
IMPURE = {"asyncio", "datetime", "logging", "os", "pathlib", "secrets", "socket", "threading", "time"}


def package_of(path):
    return Path(path.relative_to(SOURCE).parts[0]).stem


def imports_of(path):
    if path.suffix != ".py":
        for include in re.findall(r'#include "(.*)"', path.read_text()):
            yield ["tallyhouse", package_of((path.parent / include).resolve())]
        return
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{path} has a relative import"
            yield from ([*node.module.split("."), alias.name] for alias in node.names)


def test_imports_point_down_the_table():
    table = (ROOT / "docs/architecture.md").read_text().partition("## The source")[2]
    rows = re.findall(r"^\| (`.*?) \|", table, re.MULTILINE)
    depth = {name: at for at, row in enumerate(rows) for name in re.findall(r"`(\w+)`", row)}
    assert depth.keys() == set(map(package_of, FILES))
    wrong = [
        f"{path.relative_to(SOURCE)} imports {name[1]}"
        for path in FILES
        for name in imports_of(path)
        if name[0] == "tallyhouse"
        and name[1] != package_of(path)
        and depth[name[1]] <= depth[package_of(path)]
    ]
    assert not wrong


def test_cores_import_no_clock_socket_or_file():
    cores = {path for path in MODULES if package_of(path) in PURE} - SHELLS | CORES
    assert not [(path, name) for path in cores for name in imports_of(path) if name[0] in IMPURE]


def test_no_file_is_over_500_lines():
    assert not [path for path in FILES if path.read_text().count("\n") > 500]


def test_no_folder_of_the_core_has_over_20_modules():
    core = [path for path in MODULES if package_of(path) in PURE | {"replica", "storage", "wire"}]
    sizes = Counter(path.parent for path in core if path.stem != "__init__")
    assert max(sizes.values()) <= 20, sizes.most_common(1)
