"""Makes a cluster's folders once, keeps them in Secrets, and gives each pod its own.

    seed.py create RELEASE HOST,... INIT_OPTION...     before the install; the hosts go in every certificate
    seed.py unpack RELEASE NODE FOLDER                 before each start of a node

A node's `data/` permits it to found the cluster, and a blank volume that got it again would forget its votes.
So a pod first removes it from the Secret. Every later blank volume is rebuilt from the other nodes.
"""

import base64
import io
import json
import os
import ssl
import subprocess
import sys
import tarfile
import tempfile
import time
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

ACCOUNT = Path(os.environ.get("SERVICE_ACCOUNT", "/var/run/secrets/kubernetes.io/serviceaccount"))
LABELS = {"app.kubernetes.io/created-by": "tallyhouse-seed"}
ROLES = "admin", "client", "worker"


def call(method: str, name: str = "", body: object = None) -> bytes:
    """To the namespace's Secrets."""
    host, port = os.environ["KUBERNETES_SERVICE_HOST"], os.environ["KUBERNETES_SERVICE_PORT"]
    server = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    url = f"https://{server}/api/v1/namespaces/{(ACCOUNT / 'namespace').read_text()}/secrets/{name}"
    headers = {
        "Authorization": f"Bearer {(ACCOUNT / 'token').read_text().strip()}",
        "Content-Type": "application/json-patch+json" if method == "PATCH" else "application/json",
    }
    request = Request(url, None if body is None else json.dumps(body).encode(), headers, method=method)
    tls = ssl.create_default_context(cafile=ACCOUNT / "ca.crt")
    with build_opener(ProxyHandler({}), HTTPSHandler(context=tls)).open(request, timeout=60) as reply:
        return bytes(reply.read())


def read(name: str) -> Any:
    try:
        return json.loads(call("GET", name))
    except HTTPError as error:
        if error.code == HTTPStatus.NOT_FOUND:
            return None
        raise


def write(name: str, files: dict[str, bytes]) -> None:
    data = {key: base64.b64encode(content).decode() for key, content in files.items()}
    call("POST", body={"metadata": {"name": name, "labels": LABELS}, "data": data})


def packed(folder: Path) -> bytes:
    with tarfile.open(fileobj=(packing := io.BytesIO()), mode="w:gz") as archive:
        for path in folder.iterdir():
            archive.add(path, path.name)
    return packing.getvalue()


def extract(content: str, folder: Path) -> None:
    with tarfile.open(fileobj=io.BytesIO(base64.b64decode(content))) as archive:
        archive.extractall(folder, filter="tar")


def create(release: str, hosts: str, *options: str) -> None:
    """The nodes' Secret is written last, so what an earlier try left without it has never been used."""
    if read(f"{release}-nodes"):
        return
    for name in (f"{release}-{role}" for role in ROLES):
        if left := read(name):
            if left["metadata"].get("labels") != LABELS:
                sys.exit(
                    f"the Secret {name} exists. To keep its cluster, make an empty Secret {release}-nodes"
                )
            call("DELETE", name)
    with tempfile.TemporaryDirectory() as scratch:
        cluster, nodes = Path(scratch, "cluster"), {}
        tallyhouse = sys.executable, "-m", "tallyhouse"
        subprocess.run([*tallyhouse, "init", cluster, *options], check=True)
        names = [f"--name={host}" for host in hosts.split(",")]
        subprocess.run([*tallyhouse, "renew", cluster, *names], check=True)
        for settings in cluster.glob("*/node.toml"):
            node = settings.parent
            data = (node / "data").rename(Path(scratch, f"{node.name}.data"))
            nodes |= {node.name: packed(node), f"{node.name}.founding": packed(data)}
        write(f"{release}-admin", {"cluster.tar.gz": packed(cluster)})
        for role in "client", "worker":
            write(f"{release}-{role}", {f"{role}.toml": (cluster / f"{role}.toml").read_bytes()})
    write(f"{release}-nodes", nodes)


def unpack(release: str, node: str, folder: str) -> None:
    if Path(folder).exists():
        return
    files = read(f"{release}-nodes").get("data", {})
    if node not in files:
        print(
            f"The Secret {release}-nodes has no folder for {node}. Waiting for one at {folder}.", flush=True
        )
        while not Path(folder).exists():
            time.sleep(1)
        return
    draft = Path(tempfile.mkdtemp(dir=Path(folder).parent))
    extract(files[node], draft)
    if founding := files.get(f"{node}.founding"):
        call("PATCH", f"{release}-nodes", [{"op": "remove", "path": f"/data/{node}.founding"}])  # only once
        extract(founding, draft / "data")
    os.sync()
    draft.rename(folder)
    os.sync()


if __name__ == "__main__":
    (create if sys.argv[1] == "create" else unpack)(*sys.argv[2:])
