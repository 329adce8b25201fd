"""Holds the source to what docs/contributing/architecture.md says of it."""

import ast
import re
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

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
    table = (ROOT / "docs/contributing/architecture.md").read_text().partition("## The source")[2]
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


def name_of(path):
    parts = path.relative_to(SOURCE.parent).with_suffix("").parts
    return parts[:-1] if path.stem == "__init__" else parts


def imports_within(package):
    """For each module under it, the others that it imports, even if only for a type."""
    modules = {name_of(path): path for path in MODULES if path.is_relative_to(SOURCE / package)}
    return {
        module: {name if name in modules else name[:-1] for name in map(tuple, imports_of(path))}
        & modules.keys()
        for module, path in modules.items()
    }


@pytest.mark.parametrize("package", ["client", "rounds"])
def test_modules_form_no_cycle(package):
    imports = imports_within(package)
    assert any(imports.values())
    TopologicalSorter(imports).prepare()


@pytest.mark.parametrize("package", ["rounds", "rounds/replicated"])
def test_folders_form_no_cycle(package):
    """Each folder in the package counts as one, beside the package's own modules."""
    depth = len(name_of(SOURCE / package)) + 1
    sorter = TopologicalSorter()
    for module, imported in imports_within(package).items():
        sorter.add(module[:depth], *{name[:depth] for name in imported} - {module[:depth]})
    sorter.prepare()


def test_cores_import_no_clock_socket_or_file():
    cores = {path for path in MODULES if package_of(path) in PURE} - SHELLS | CORES
    assert not [(path, name) for path in cores for name in imports_of(path) if name[0] in IMPURE]
