"""A client's TLS context is made anew in each process. It trusts no more and no less than the worker's."""

import socket
import ssl
import threading
from contextlib import suppress

from tallyhouse import values
from tallyhouse.config.certs import make_ca, make_node_cert
from tests.worker.test_sharing import isolated


def with_key(context, ca, folder):
    (folder / "pair").write_text("".join(make_node_cert(ca, "a")))
    context.load_cert_chain(folder / "pair")
    return context


def test_a_process_checks_the_same_issuer_name_and_version(gateway, profile, tmp_path):
    ours, other = make_ca("ours"), make_ca("other")
    serving = with_key(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ours, tmp_path)

    def greet():
        for _ in range(3):
            with suppress(OSError):
                serving.wrap_socket(server.accept()[0], server_side=True).close()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=greet, daemon=True).start()
        setup = f"""
import socket, ssl
contexts = [ssl.create_default_context(cadata=each) for each in {[ours.cert, other.cert]}]
contexts[0].maximum_version = ssl.TLSVersion.TLSv1_2
def dial(which, name):
    return contexts[which].wrap_socket(socket.create_connection({server.getsockname()}), server_hostname=name)
"""
        with isolated(profile, setup, "dial(*task.input).version()"):
            gateway.accept()
            assert values.decode(gateway.ask(1, [0, "localhost"])[1]) == "TLSv1.2"
            assert b"Hostname mismatch" in gateway.ask(2, [0, "another"])[1]
            assert b"CERTIFICATE_VERIFY_FAILED" in gateway.ask(3, [1, "localhost"])[1]


def test_one_may_have_a_key_of_its_own(gateway, profile, tmp_path):
    with_key(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), make_ca("ours"), tmp_path)
    setup = f"import ssl\ncontext = ssl.create_default_context()\ncontext.load_cert_chain('{tmp_path}/pair')"
    with isolated(profile, setup, "int(context.check_hostname)"):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 1)
