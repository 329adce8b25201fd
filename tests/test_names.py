"""The package's names load on first use, and must be the ones that type checkers are told of."""

import ast
import importlib
from pathlib import Path

import tallyhouse as th


def test_each_public_name_is_the_one_that_is_declared():
    source = ast.parse(Path(th.__file__).read_text())
    declared = {
        alias.name: getattr(importlib.import_module(node.module), alias.name)
        for node in ast.walk(source)
        if isinstance(node, ast.ImportFrom) and node.module.startswith("tallyhouse")
        for alias in node.names
    }
    assert {name: getattr(th, name) for name in th.__all__} == declared
