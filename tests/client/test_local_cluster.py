import subprocess
import sys


def test_it_imports_without_pytest():
    program = "import sys; sys.modules['pytest'] = None; from tallyhouse.testing import LocalCluster"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
