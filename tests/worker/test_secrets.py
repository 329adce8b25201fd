"""Credentials stay on the worker. Every key here is made up."""

import base64
import hashlib
import shutil
import socket
import ssl
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import limits, values
from tallyhouse.aggregates.quoting import marked_private
from tallyhouse.config import certs
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker.redaction import redact, redact_lines
from tallyhouse.worker.results import of_exception, of_text, of_value
from tests.worker.hosts import eventually, job_for, program_of, running, serving
from tests.worker.scripted import has_hung_up, pack, tasks, welcome

JS_WORKER = Path(__file__).parents[2] / "examples/worker.js"
BODY = "Zq7x" * 9
PLAIN = "correct/horse+battery"  # has no shape, so it is found only by its value
SETTINGS = {
    "MAX_TOKENS": "4096", "MAX_TOKENS_PER_MINUTE": "200000", "KEYBOARD": "Too Many",
    "API_KEY_FILE": "/v1/chat", "PASS_LABEL": "correct", "COMPASS_DATA_CACHE": "/data/sets",
    "VALKEY_HOST": "cache-1", "AUTH_MODE": "oauth2", "SORT_KEY": "created_at", "EOS_TOKEN": "<|im_end|>",
    "TOKEN_MODEL": "gpt-4o-2024-08-06", "AUTH_URL": "https://login.test/oauth/token",
    "APPLICATION_CREDENTIALS": "/data/sets/test.csv",
}  # fmt: skip

needs_node = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")


@pytest.mark.parametrize(
    "text",
    [
        "Incorrect key sk-proj-{}.", "sk-ant-api03-{}",
        "'\\nsk-{}'", "hf_{}", "ghp_{}", "xoxb-1-{}", "AIza{}",
        "eyJ{0}.{0}.{0}", "postgres://grader:{}@db:5432/x", "redis://:p@ss/{}@db", "https://{}@git.test/x",
        "Authorization: Token {}", "{{'Authorization': 'Custom {}', 'a': 1}}", "[(b'x-api-key', b'{}')]",
        "Illegal header value b'Bearer {}\\n'", "Basic {}==", "Cookie: a=1; session={}", "X-Api-Key: {}",
        "GET /v1?key={}&a=1", "/f?X-Amz-Signature={}", '{{\\"client_secret\\": \\"{}\\"}}',
        "Client(api_key='{}')", "host=db password={} user=a", "Invalid API key: {}", "AccountKey={}==;",
        "-----BEGIN RSA PRIVATE KEY-----\n{0}\n{0}\n-----END RSA PRIVATE KEY-----",
    ],
)  # fmt: skip
def test_a_credential_is_known_by_its_shape_or_its_place(text):
    for safe in redact(text.format(BODY)), "".join(redact_lines(text.format(BODY).splitlines(True))):
        assert "Zq7x" not in safe


@pytest.mark.parametrize(
    "text",
    [
        "KeyError: 'grade'", "max_tokens=4096 is over the limit", "Unexpected token: '<' at 12",
        "http://localhost:8000/v1/chat?page=2", "key='essay-17'", "task-3f2a9c1e5b7d4f608a1b",
        "in hf_hub_download_to_cache",
        "Client(api_key=settings.key)", "Basic authentication failed", "429 Too Many Requests", "4096",
        "expected eos_token='</s>', not eos_token='<|im_end|>'", "{'token': 'Yes', 'logprob': -0.1}",
        "Unexpected token: 'Sure' at 0", "basic arithmetic/algebra", "the API token parameter is required",
        "Bearer token is missing for task-runner-configuration-file", "the limit is 200000",
        "'incorrect' is not 'correct'", "no such file: /data/sets/test.csv", "cannot reach cache-1:6379",
        "no column created_at", "model gpt-4o-2024-08-06 uses oauth2", "https://login.test/oauth/token",
        "columns ['token', 'logprob', 'api_key', 'model']", "{'signature': 'def add(a, b)'}",
        "connect(user=user, password=password)", 'headers={"Authorization": f"Bearer {key}"}',
        "password: must have 8 characters", "password: required", "api_key=None", "token: 128001",
        "Authorization: denied for this model", "no api_key: 'JUDGE_API_KEY'", "/rounds?key=essay-17",
        "http://localhost:8000/users/a@b.test", "sk-learn-compatible-estimator", "the token limit 131072000",
        "key '3f2a9c1e5b7d4f608a1b3f2a9c1e' is unknown", "token AutoModelForCausalLM",
        "fortune cookie: stale", "token LLMJudgeError",
    ],
)  # fmt: skip
def test_ordinary_text_is_left_alone(text, monkeypatch):
    for name, value in SETTINGS.items():
        monkeypatch.setenv(name, value)
    assert redact(text) == text


@pytest.mark.parametrize(
    "name",
    ["JUDGE_KEY", "PGPASSWORD", "DB_PASS", "MYSQL_PWD", "HF_TOKEN", "API_KEY_PROD", "MODEL_KEY_2", "apikey"],
)
def test_a_variable_that_is_named_as_a_secret_may_hold_any_text(name, monkeypatch):
    monkeypatch.setenv(name, f"open {name[::-1]}")
    assert redact(f"<open {name[::-1]}>") == "<[redacted]>"


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("TOKEN_FOR_JUDGE", "{}"),
        ("JUDGEKEY", "{}"),
        ("ALERT_WEBHOOK_URL", "https://a.test/{}"),
        ("TOKENS", "{},a"),
    ],
)
def test_a_variable_that_only_hints_at_a_secret_loses_what_looks_random(name, value, monkeypatch):
    key = secrets_like(name)
    monkeypatch.setenv(name, value.format(key))
    assert redact(f"https://a.test/{key}") == "https://a.test/[redacted]"


def secrets_like(name):
    return base64.b32encode(hashlib.sha256(name.encode()).digest()).decode().rstrip("=")


def test_a_key_that_a_message_has_cut_short_is_still_known(monkeypatch):
    monkeypatch.setenv("CUT_API_KEY", key := secrets_like("cut"))
    assert redact(f"got '{key[:20]}...{key[-15:]}'") == "got '[redacted]...[redacted]'"
    assert key[-20:].encode() not in of_value(f"{key}\ud800")[2]


@pytest.mark.parametrize("size", [0, 1, 3, 15, 16, 31, 32, 255, 256, 70_000])
def test_a_private_value_is_the_same_value(size):
    text = "a" * size
    for value in text, text.encode(), [0] * size, dict.fromkeys(map(str, range(size))), th.Scored(1, text):
        marked = marked_private(values.encode(value))
        assert values.decode(marked) == value
        assert th.Sum().describe_refused(marked).startswith("a value of")


def test_a_known_value_is_found_however_it_is_quoted_and_after_it_is_unset(monkeypatch):
    monkeypatch.setenv("JUDGE_API_KEY", f"{PLAIN}\n")
    monkeypatch.setenv("DATABASE_URL", "postgres://a:tr0ub%40dor@db/x")
    redact("")
    monkeypatch.undo()
    for form in PLAIN, quote(PLAIN, safe=""), base64.b64encode(PLAIN.encode()).decode(), "tr0ub@dor":
        assert redact(f"<{form}>") == "<[redacted]>"


def test_no_cut_leaves_part_of_a_key():
    key = f"sk-{BODY}"
    for gap in range(45):
        assert b"Zq7x" not in of_text(wire.ERROR, f"{key} " + "." * (limits.ERROR_BYTES - gap))[2]
        assert b"Zq" not in of_exception(ValueError("." * (745 + gap) + f" {key} " + "." * 9000))[2]


@pytest.mark.parametrize("unit", ["a", "://a:", "token=", "eyJ", "-eyJaaaaaaaa", "password='\\", "bearer a"])
def test_long_text_is_searched_quickly(unit):
    began = time.process_time()
    of_exception(ValueError(unit * 1_000_000))
    assert time.process_time() - began < 1


def leak(task):
    raise (th.Abstain if task.input["abstain"] else RuntimeError)(Path(task.input["path"]).read_text())


async def leak_async(task):
    leak(task)


def leaking_worker(profile):
    worker = th.Worker(profile)
    worker.add_secret("from-a-vault")
    for name, handler in LEAKS.items():
        worker.handler(name, isolate=name == "isolated")(handler)
    return worker


LEAKS = {"plain": leak, "async": leak_async, "isolated": leak}


def test_no_credential_reaches_a_seal(cluster, client, monkeypatch, tmp_path):
    monkeypatch.setenv("JUDGE_SECRET", PLAIN)
    token = load_profile(cluster.profile("worker")).token
    (tmp_path / "text").write_text(f"401 for {token}, {PLAIN}, from-a-vault, sk-{BODY} at db://a:hunter2@db")
    with program_of(leaking_worker, cluster.profile("worker")):
        client.wait_for_workers(1, timeout=20)
        for name in LEAKS:
            job = client.job(name, handler=name, aggregate=th.Sum(), fanout=1, deadline=5)
            seal = job.submit({"path": str(tmp_path / "text"), "abstain": False}).result(20)
            assert seal.record.errors[0].endswith(
                f"401 for {'[redacted], ' * 3}[redacted] at db://a:[redacted]@db"
            )
            seal = job.submit({"path": str(tmp_path / "text"), "abstain": True}).result(20)
            assert seal.record.failures == {"abstained": 1}
    stored = b"".join(path.read_bytes() for path in cluster.folder("a").rglob("*") if path.is_file())
    assert b"401 for" in stored
    assert not [each for each in (token, PLAIN, "from-a-vault", BODY, "hunter2") if each.encode() in stored]


def test_a_refused_value_keeps_its_meaning_and_loses_its_credentials(cluster, client, monkeypatch):
    monkeypatch.setenv("JUDGE_SECRET", PLAIN)
    monkeypatch.setenv("JUDGE_API_KEY", f"sk-{BODY}")
    stats, vote, fields = th.Stats(), th.Vote(["pass"]), {"score": th.Stats(0, 1), "why": th.Collect()}
    hidden = "bytes that may hold a credential, and"
    refusals = [
        (stats, f"Error: 401 for key sk-{BODY}", "'Error: 401 for key [redacted]', and it must be a finite"),
        (stats, "." * 100 + f" hf_{BODY} " + "." * 9000, ". [redacted]..., and"),
        (stats, {"password": "hunter2"}, "{'password': '[redacted]'}"),
        (vote, f"401 for {PLAIN}", f"{hidden} the choices are 'pass'"),
        (stats, [b"from-a-vault"], hidden),
        (th.TopK(1), th.Scored("from-a-vault", 1), hidden),
        (fields, {"score": "from-a-vault", "why": ""}, f"{hidden} it must be a finite number"),
        (fields, {"score": "from-a-vault", "why": "." * 70_000}, "a value of 13 bytes, and"),
        (fields, {"score": 7, "why": "from-a-vault"}, "returned 7, and"),
        (vote, "eos_token='</s>'", """returned "eos_token='</s>'", and"""),
    ]
    worker = th.Worker(cluster.profile("worker"))
    worker.add_secret("from-a-vault")
    for number, (_, value, _) in enumerate(refusals):
        worker.handler(f"h{number}")(lambda task, value=value: value)
    with serving(worker):
        client.wait_for_workers(1, timeout=20)
        for number, (aggregate, _, shown) in enumerate(refusals):
            job = client.job(f"j{number}", handler=f"h{number}", aggregate=aggregate, fanout=1, deadline=5)
            assert shown in job.submit(0).result(20).record.errors[0]
        stored = b"".join(path.read_bytes() for path in cluster.folder("a").rglob("*") if path.is_file())
        assert not [each for each in (PLAIN, "from-a-vault", "Zq7x", "hunter2") if each.encode() in stored]
        accepting = client.job("kept", handler="h3", aggregate=th.Vote(), fanout=1, deadline=5)
        assert accepting.submit(0).result(20).value.winner == f"401 for {PLAIN}"


def test_the_leader_takes_keys_out_of_any_workers_errors(cluster, client, monkeypatch):
    monkeypatch.setattr("tallyhouse.worker.results.redact", lambda text, **_: text)
    worker = th.Worker(cluster.profile("worker"))

    @worker.handler("h")
    def abstain(task):
        raise th.Abstain(f"401 for sk-{BODY}")

    with serving(worker):
        assert job_for(client, 1, deadline=5).submit(0).result(20).record.errors[0] == "401 for [redacted]"


def test_a_key_in_a_commands_arguments_is_known(gateway):
    th.Worker(gateway.profile).command(
        "h", ["cat", "--api-key", "first word", "--token=second word", "--key", "-"]
    )
    assert redact("first word, second word, --key") == "[redacted], [redacted], --key"


def test_a_commands_replies_and_logs_lose_their_credentials(cluster, client, monkeypatch):
    monkeypatch.setenv("JUDGE_SECRET", PLAIN)
    program = """
import json, os, sys
for line in sys.stdin:
    said = "refused " + os.environ["JUDGE_SECRET"]
    print(said, file=sys.stderr)
    field = json.loads(line)["input"]
    print(json.dumps({field: said}) if field else "." * 185 + said)
"""
    command = ["worker", "--profile", cluster.profile("worker"), "--handler", "h", "--", sys.executable]
    with running(sys.executable, "-m", "tallyhouse", *command, "-uc", program) as process:
        job = job_for(client, 1, deadline=5)
        for field in "error", "":
            assert "refused [redacted]" in job.submit(field).result(20).record.errors[0]
        process.terminate()
        logged = process.communicate(timeout=10)[1]
    assert logged.count("refused [redacted]\n") == 2
    assert "correct" not in logged


def test_a_profile_without_tls_is_not_led_to_another_machine(gateway, caplog):
    with socket.create_server(("127.0.0.1", 0)) as other:
        port = other.getsockname()[1] - WORKER_PORT
        worker = th.Worker(gateway.profile)
        worker.handler("h")(print)
        with serving(worker):
            nodes = {**gateway.profile.nodes, "b": f"127.1:{port}"}  # it leads here, but is not known to
            gateway.accept(welcome(nodes))
            gateway.send(frame(wire.MOVE, pack(["b"])))
            eventually(lambda: "does not set `tls`" in caplog.text)


@contextmanager
def tls_host(gateway, address):
    with socket.create_server((address, 0)) as host:
        host.settimeout(20)
        nodes = {"a": f"{address}:{host.getsockname()[1] - WORKER_PORT}"}
        yield host, replace(gateway.profile, token="the-token", force_tls=True, nodes=nodes)


def greeting(host, certificate, folder):
    """What the next worker to connect says to a host that shows this certificate."""
    (folder / "host.pem").write_text("".join(certificate))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "host.pem")
    while has_hung_up(caller := host.accept()[0]):  # it gave up while the test was writing a file
        caller.close()
    with suppress(ssl.SSLError, ConnectionError), context.wrap_socket(caller, True) as secured:
        return secured.recv(4096)
    return b""


def shared_ca():
    return certs._self_signed(certs._name("A company", "root"), ec.generate_private_key(ec.SECP256R1()))


@needs_node
@pytest.mark.parametrize(
    ("make_ca", "certified", "trusted"),
    [
        (shared_ca, "127.0.0.2", True),
        (shared_ca, "stranger.test", False),
        (lambda: certs.make_ca("c"), "moved.test", True),
    ],
)
def test_the_javascript_worker_checks_the_name_under_a_shared_ca(
    gateway, tmp_path, make_ca, certified, trusted
):
    ca = make_ca()
    with tls_host(gateway, "127.0.0.2") as (host, profile):
        write_profile(tmp_path / "worker.toml", replace(profile, ca=ca.cert))
        with running("node", JS_WORKER, tmp_path / "worker.toml"):
            heard = greeting(host, certs.make_node_cert(ca, "a", certified), tmp_path)
    assert (b"the-token" in heard) == trusted


def test_a_running_worker_takes_up_a_new_ca(gateway, tmp_path):
    old, new = certs.make_ca("c"), certs.make_ca("c")
    with tls_host(gateway, "127.0.0.1") as (host, profile):
        write_profile(tmp_path / "worker.toml", replace(profile, ca=old.cert))
        worker = th.Worker(tmp_path / "worker.toml")
        worker.handler("h")(print)
        with serving(worker):
            assert b"the-token" in greeting(host, certs.make_node_cert(old, "a", "a"), tmp_path)
            write_profile(tmp_path / "worker.toml", replace(profile, ca=old.cert + new.cert))
            assert b"the-token" in greeting(host, certs.make_node_cert(old, "a", "a"), tmp_path)
            assert b"the-token" in greeting(host, certs.make_node_cert(new, "a", "a"), tmp_path)


@needs_node
def test_the_javascript_worker_refuses_an_empty_ca(profile):
    profile.write_text('ca = ""\n' + profile.read_text())
    with running("node", JS_WORKER, profile) as process:
        assert "not a PEM certificate" in process.communicate(timeout=20)[1]


@needs_node
def test_the_javascript_workers_errors_lose_their_credentials(gateway, profile, monkeypatch, tmp_path):
    for name, value in {**SETTINGS, "JUDGE_SECRET": PLAIN, "TOKEN_FOR_JUDGE": BODY[::-1]}.items():
        monkeypatch.setenv(name, value)
    write_profile(tmp_path / "js.toml", replace(gateway.profile, token="the-token"))
    throwing = JS_WORKER.read_text().replace("return input.text", "throw new Error(input);")
    (tmp_path / "worker.js").write_text(
        throwing.replace("async words", "async h").replace(";.split", ";''.split")
    )
    with running("node", tmp_path / "worker.js", tmp_path / "js.toml"):
        gateway.accept()
        gateway.send(tasks(1, input=f"the-token {PLAIN} sk-{BODY} db://a:hunter2@db"))
        assert gateway.row()[2] == b"Error: [redacted] [redacted] [redacted] db://a:[redacted]@db"
        gateway.send(tasks(2, input=f"401 for {BODY[::-1]}"))
        assert gateway.row()[2] == b"Error: 401 for [redacted]"
        everyday = " ".join(SETTINGS.values()) + " Basic understanding of sk-learn-compatible-models"
        gateway.send(tasks(3, input=everyday))
        assert gateway.row()[2].decode() == f"Error: {everyday}"
