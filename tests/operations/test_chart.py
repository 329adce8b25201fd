"""The Helm chart, against a real API server. With no kubelet, the tests run the containers' commands."""

import base64
import contextlib
import io
import json
import os
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

import tallyhouse as th
from tallyhouse.config.certs import make_ca, make_node_cert
from tallyhouse.model.view import endpoint
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tests.worker.hosts import eventually, serving

ROOT = Path(__file__).parents[2]
PROGRAMS = ROOT / "build/kubernetes/bin"
WORKERS = "workers.judge.image=judge,workers.judge.autoscale.handler=h,workers.judge.autoscale.max=9"

pytestmark = [
    pytest.mark.slow,
    pytest.mark.timeout(300),
    pytest.mark.xdist_group("chart"),
    pytest.mark.skipif(not PROGRAMS.exists(), reason="run `make build/kubernetes/.built`"),
]


class Kubernetes:
    def __init__(self, folder, port):
        self.folder, self.port = folder, port
        config = {
            "clusters": [{"name": "test", "cluster": {"server": f"https://127.0.0.1:{port}"}}],
            "users": [{"name": "test", "user": {"token": "admin"}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        config["clusters"][0]["cluster"]["certificate-authority"] = "ca.crt"
        (folder / "config").write_text(json.dumps(config))
        (folder / "config").chmod(0o600)

    def run(self, program, *arguments, input=None, check=True):
        environment = {"KUBECONFIG": str(self.folder / "config"), "HOME": str(self.folder)}
        done = subprocess.run(
            [PROGRAMS / program, *arguments], input=input, env=environment, capture_output=True, text=True
        )
        assert not (check and done.returncode), done.stderr
        return done.stdout

    def get(self, namespace, what):
        return json.loads(self.run("kubectl", "get", "-n", namespace, what, "-o", "json"))

    def install(self, namespace, level, settings):
        """Helm would wait for the hook's job, so that is applied apart."""
        self.run("kubectl", "create", "namespace", namespace)
        self.run("kubectl", "label", "namespace", namespace, f"pod-security.kubernetes.io/enforce={level}")
        self.run("kubectl", "create", "-n", namespace, "serviceaccount", "default")
        self.run(
            "helm", "install", "-n", namespace, "th", ROOT / "deploy/helm", "--no-hooks", "--set", settings
        )
        hooks = self.run("helm", "get", "hooks", "-n", namespace, "th")
        self.run("kubectl", "create", "-n", namespace, "-f", "-", input=hooks)

    def admit(self, namespace, what):
        """Creates a pod as its controller would."""
        spec = self.get(namespace, what)["spec"]
        pod = spec["template"] | {"apiVersion": "v1", "kind": "Pod", "metadata": {"generateName": "pod-"}}
        for claim in spec.get("volumeClaimTemplates", []):
            volume = {"name": claim["metadata"]["name"], "persistentVolumeClaim": {"claimName": "any"}}
            pod["spec"]["volumes"].append(volume)
        self.run("kubectl", "create", "-n", namespace, "-f", "-", input=json.dumps(pod))

    def run_container(self, namespace, what, change):
        """A pod's first, with its account, and with each argument changed to suit this machine."""
        pod = self.get(namespace, what)["spec"]["template"]["spec"]
        container = pod.get("initContainers", pod["containers"])[0]
        token = self.run("kubectl", "create", "token", "-n", namespace, pod["serviceAccountName"])
        (self.folder / "token").write_text(token)
        (self.folder / "namespace").write_text(namespace)
        environment = {"KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": str(self.port)}
        command = [sys.executable, *container["command"][1:], *map(change, container["args"])]
        environment |= {"SERVICE_ACCOUNT": str(self.folder)}
        return subprocess.run(command, env=os.environ | environment, stderr=subprocess.PIPE, text=True)


@contextlib.contextmanager
def started(folder, program, *options):
    command = [PROGRAMS / program, *options]
    with open(folder / f"{program}.log", "w") as log, subprocess.Popen(command, cwd=folder, stderr=log) as it:
        try:
            yield
        finally:
            it.kill()


@pytest.fixture(scope="module")
def kubernetes(tmp_path_factory):
    folder, ca = tmp_path_factory.mktemp("kubernetes"), make_ca("test")
    pair = make_node_cert(ca, "api", "127.0.0.1")
    files = {"ca.crt": ca.cert, "api.crt": pair.cert, "api.key": pair.key}
    for name, text in (files | {"tokens.csv": "admin,admin,1,system:masters"}).items():
        (folder / name).write_text(text)
    with contextlib.closing(free_block()) as block:
        port = endpoint(block.address, 0)[1]
        etcd, peers = (f"http://127.0.0.1:{port + offset}" for offset in (1, 2))
        etcd_options = [f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}"]
        etcd_options += [f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}"]
        options = f"""
            --etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --secure-port={port}
            --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24 --authorization-mode=RBAC
            --tls-cert-file=api.crt --tls-private-key-file=api.key --token-auth-file=tokens.csv
            --service-account-issuer=test --service-account-key-file=api.crt
            --service-account-signing-key-file=api.key
        """
        with (
            started(folder, "etcd", *etcd_options, f"--initial-cluster=default={peers}"),
            started(folder, "kube-apiserver", *options.split()),
        ):
            server = Kubernetes(folder, port)
            eventually(
                lambda: server.run("kubectl", "get", "--raw", "/readyz", check=False) == "ok", timeout=120
            )
            yield server


def test_the_nodes_pods_are_restricted_and_only_relays_need_the_host(kubernetes):
    kubernetes.install("strict", "restricted", "nodes.count=5")
    kubernetes.admit("strict", "statefulset/th")
    kubernetes.admit("strict", "job/th-seed")

    kubernetes.install("plain", "baseline", WORKERS)
    kubernetes.admit("plain", "deployment/th-worker-judge")
    assert kubernetes.get("plain", "hpa/th-worker-judge")["spec"]["maxReplicas"] == 9

    kubernetes.install("relayed", "baseline", f"{WORKERS},relays.enabled=true")
    with pytest.raises(AssertionError, match="hostPath"):
        kubernetes.admit("relayed", "daemonset/th-relay")
    level = "pod-security.kubernetes.io/enforce=privileged"
    kubernetes.run("kubectl", "label", "--overwrite", "namespace", "relayed", level)
    kubernetes.admit("relayed", "daemonset/th-relay")
    kubernetes.admit("relayed", "deployment/th-worker-judge")


def test_the_secret_of_an_earlier_cluster_is_never_replaced(kubernetes):
    kubernetes.install("old", "baseline", "nodes.count=3")
    kubernetes.run("kubectl", "create", "-n", "old", "secret", "generic", "th-worker", "--from-literal=a=b")
    assert "make an empty Secret th-nodes" in kubernetes.run_container("old", "job/th-seed", str).stderr
    kubernetes.run("kubectl", "create", "-n", "old", "secret", "generic", "th-nodes")
    assert kubernetes.run_container("old", "job/th-seed", str).returncode == 0
    assert list(kubernetes.get("old", "secret/th-worker")["data"]) == ["a"]


def test_it_founds_a_cluster_once_and_a_blank_volume_is_rebuilt(kubernetes, tmp_path):
    names = ["th-0", "th-1", "th-2"]

    def seed():
        def on_loopback(argument):
            name = argument.removeprefix("--node=").partition("=")[0]
            return f"--node={name}={blocks[name].address}" if name in names else argument

        assert kubernetes.run_container("new", "job/th-seed", on_loopback).returncode == 0
        return kubernetes.get("new", "secret/th-admin")["data"]["cluster.tar.gz"]

    def unpack(name):
        given = {"$(POD_NAME)": name, "/var/lib/tallyhouse/node": str(tmp_path / name)}
        done = kubernetes.run_container(
            "new", "statefulset/th", lambda argument: given.get(argument, argument)
        )
        assert done.returncode == 0, done.stderr
        return bool(list((tmp_path / name).glob("data/found-*")))

    kubernetes.install("new", "baseline", "nodes.initArgs={--tls,--gateways=1}")
    with contextlib.ExitStack() as ports:
        blocks = {name: ports.enter_context(contextlib.closing(free_block())) for name in names}
        admin = seed()
        assert list(map(unpack, names)) == [True] * 3 and seed() == admin
        with tarfile.open(fileobj=io.BytesIO(base64.b64decode(admin))) as archive:
            archive.extractall(
                tmp_path, [f"{role}.toml" for role in ("admin", "client", "worker")], filter="tar"
            )

    with LocalCluster(tmp_path) as cluster, th.connect(cluster.profile()) as client:
        worker = th.Worker(cluster.profile("worker"))
        worker.handler("h")(lambda task: 7)
        with serving(worker):
            client.wait_for_workers(1, timeout=30)
            job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=30)
            seal = job.submit(0).result(60)
        cluster.kill("th-0")
        shutil.rmtree(cluster.config("th-0").marks)
        shutil.rmtree(tmp_path / "th-0")
        assert not unpack("th-0")
        cluster.restart("th-0")
        cluster.wait()
        eventually(lambda: {node.state for node in client.status().nodes} == {"serving"}, timeout=60)
        cluster.kill("th-1")
        assert job.seal(1, timeout=30) == seal and seal.value == 7
