import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_the_manifests_and_the_manual_name_the_image_of_this_version():
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    paths = [*ROOT.glob("deploy/*.yaml"), ROOT / "deploy/Dockerfile", ROOT / "docs/deployment.md"]
    assert f"\nversion: {version}\n" in (ROOT / "deploy/helm/Chart.yaml").read_text()
    for path in [*paths, ROOT / "deploy/helm/values.yaml"]:
        assert set(re.findall(r"tallyhouse:(\d[\d.]*)", path.read_text())) == {version}, path
