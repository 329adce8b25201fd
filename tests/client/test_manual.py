"""The manual's samples run as they are printed, and its links lead somewhere."""

import contextlib
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]


def blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


class Reader:
    """Saves a page's samples under the names in their first lines, and runs them."""

    def __init__(self, folder, cleanup):
        self.folder, self._cleanup = folder, cleanup

    def save(self, page):
        for code in blocks(page, "python"):
            (self.folder / code.split()[1]).write_text(code)

    def start(self, name):
        process = self._cleanup.enter_context(subprocess.Popen([sys.executable, name], cwd=self.folder))
        self._cleanup.callback(process.kill)

    def run(self, commands):
        environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        options = {"cwd": self.folder, "env": environment, "capture_output": True, "text": True}
        done = subprocess.run(["sh", "-ec", commands], timeout=90, **options)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout


@pytest.fixture
def reader(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Reader(tmp_path, cleanup)


def test_the_readme(cluster, reader):
    reader.save("README.md")
    reader.start("judges.py")
    grades = reader.run("python grade.py")
    assert re.fullmatch(r"tides [78]\.\d\ncats [34]\.\d\n", grades)
    assert reader.run("python grade.py") == grades
    assert "5 of 5 seats" in reader.run("tallyhouse explain essays 1")


def test_the_grading_guide(cluster, reader):
    page = "docs/guide-grading.md"
    reader.save(page)
    (reader.folder / "essays.csv").write_text(*blocks(page, "csv"))
    for _ in range(5):
        reader.start("judge.py")
    assert re.match(r"tides pass .*\ncats fail .*\nblank has no .*5 abstained", reader.run("python mark.py"))
    told = reader.run(*blocks(page, "sh"))
    assert "(key 'blank') is short" in told and "4 rounds verified" in told


def test_the_iterating_guide(cluster, reader):
    reader.save("docs/guide-iterating.md")
    reader.start("pods.py")
    assert "converged" in reader.run("python steer.py")
    assert reader.run("python steps.py; python steps.py") == "reached 1.0\n" * 2
    assert reader.run("python steer.py") == "an earlier run closed the job\n"


def test_the_synthesis_guide(cluster, reader):
    reader.save("docs/guide-synthesis.md")
    for _ in range(3):
        reader.start("agents.py")
    assert reader.run("python stages.py") == "cats!!\n"


def test_the_testing_page(reader):
    reader.save("docs/testing.md")
    assert "1 passed" in reader.run("python -m pytest -q --basetemp=temp")


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_lead_somewhere(page):
    for name, anchor in re.findall(r"\]\(([^):#]*)#?([\w-]*)\)", page.read_text()):
        target = page.parent / name if name else page
        assert target.exists(), name
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text(), re.M)
            assert anchor in [re.sub(r"[^\w -]", "", each.lower()).replace(" ", "-") for each in headings]


def test_the_readme_lists_every_page():
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"({page.relative_to(ROOT)})" not in readme] == []
