"""The manual's Prometheus rule for a fleet's size, run by Prometheus itself."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

PAGE = Path(__file__).parents[2] / "docs/sizing-a-fleet.md"


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
@pytest.mark.parametrize(
    ("slots", "free", "waiting", "wanted"),
    [
        (0, 0, 5, 5),
        (32, 32, 5, 5),  # one worker cannot start a round of five, though it has the slots
        (320, 0, 100, 17),
        (160, 160, 0, 0),
        (160, 100, None, None),
    ],
)
def test_the_rule_asks_for_a_rounds_workers_while_there_is_work(tmp_path, slots, free, waiting, wanted):
    (query,) = re.findall(r"```\n([^`]*tallyhouse_pool[^`]*)```", PAGE.read_text())
    figures = {"slots": slots, "free_slots": free, "waiting_seats": waiting}
    series = [
        {"series": f'tallyhouse_pool_{name}{{handler="grade"}}', "values": str(value)}
        for name, value in figures.items()
        if value is not None
    ]
    check = {"expr": query, "exp_samples": [] if wanted is None else [{"labels": "{}", "value": wanted}]}
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "test.yml").write_text(json.dumps({"tests": [case]}))
    ran = subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr
