"""Makes a cluster's private CA and its nodes' certificates. EC keys keep handshakes cheap."""

import ipaddress
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, ed448, ed25519, rsa
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tallyhouse.config.tls import PRIVATE_CA
from tallyhouse.errors import Invalid

LIFE = timedelta(days=3650)
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)  # so that no clock is too early

_Unhashed = ed25519.Ed25519PrivateKey | ed448.Ed448PrivateKey
_Signer = ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey | _Unhashed


class Pair(NamedTuple):
    """A certificate and its key, in PEM."""

    cert: str
    key: str


def make_ca(cluster: str) -> Pair:
    return _self_signed(_name(PRIVATE_CA, cluster), ec.generate_private_key(ec.SECP256R1()))


def renew_ca(ca: Pair) -> Pair:
    """The same name and key, so that whatever either certificate vouches for, the other does too."""
    issuer, signer = _load(ca)
    return _self_signed(issuer.subject, signer)


def with_renewed(trusted: str, ca: Pair) -> str:
    """These certificates, with the CA's new one in place of its old ones. Those of other CAs stay."""
    renewed = x509.load_pem_x509_certificate(ca.cert.encode())
    try:
        certs = x509.load_pem_x509_certificates(trusted.encode())
    except ValueError:
        return trusted
    kept = dict.fromkeys(renewed if cert.subject == renewed.subject else cert for cert in certs)
    return "".join(cert.public_bytes(Encoding.PEM).decode() for cert in kept)


def alike(trusted: str, cert: str) -> list[bool]:
    """Which of these certificates have that one's key. A renewal changes a CA's text, and keeps its key."""
    try:
        key = x509.load_pem_x509_certificate(cert.encode()).public_key()
        return [each.public_key() == key for each in x509.load_pem_x509_certificates(trusted.encode())]
    except ValueError:
        return [False]


def _load(ca: Pair) -> tuple[x509.Certificate, _Signer]:
    try:
        issuer = x509.load_pem_x509_certificate(ca.cert.encode())
        signer = load_pem_private_key(ca.key.encode(), None)
    except (ValueError, TypeError):
        raise Invalid("the CA's certificate and key must be PEM, with no passphrase") from None
    if not isinstance(signer, _Signer):
        raise Invalid("the CA's key must be EC, RSA, Ed25519 or Ed448")
    if signer.public_key() != issuer.public_key():
        raise Invalid("the CA's key does not belong to its certificate")
    return issuer, signer


def _self_signed(name: x509.Name, key: _Signer) -> Pair:
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # sign certs and CRLs
    draft = (
        _draft(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    return _pair(draft, key, key)


def make_node_cert(ca: Pair, node: str, *names: str) -> Pair:
    """Tallyhouse ignores the host names in it. They are there for browsers and curl."""
    issuer, signer = _load(ca)
    key = ec.generate_private_key(ec.SECP256R1())
    hosts = [_host(each) for each in dict.fromkeys([*names, "localhost", "127.0.0.1"])]
    draft = (
        _draft(_name("Tallyhouse node", node), issuer.subject, key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .add_extension(_key_id(issuer), critical=False)
        .add_extension(x509.SubjectAlternativeName(hosts), critical=False)
    )
    return _pair(draft, signer, key)


def _key_id(issuer: x509.Certificate) -> x509.AuthorityKeyIdentifier:
    """It must be the one that the CA states, however that was derived."""
    stated = (each.value for each in issuer.extensions if isinstance(each.value, x509.SubjectKeyIdentifier))
    own = next(stated, None) or x509.SubjectKeyIdentifier.from_public_key(issuer.public_key())
    return x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(own)


def expiries(chain: str, trusted: str) -> dict[str, float]:
    """The Unix times at which a node's chain expires, and the trusted CA that vouches for it."""
    links, authorities = (x509.load_pem_x509_certificates(pem.encode()) for pem in (chain, trusted))
    vouching = [ca for ca in authorities if ca.subject == links[-1].issuer] or authorities
    return {
        "node": min(link.not_valid_after_utc for link in links).timestamp(),
        "ca": max(ca.not_valid_after_utc for ca in vouching).timestamp(),
    }


def _draft(subject: x509.Name, issuer: x509.Name, key: _Signer) -> x509.CertificateBuilder:
    now, public = datetime.now(UTC), key.public_key()
    draft = x509.CertificateBuilder(issuer, subject, public, x509.random_serial_number())
    draft = draft.not_valid_before(VALID_FROM).not_valid_after(now + LIFE)
    return draft.add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)


def _name(organisation: str, common: str) -> x509.Name:
    parts = {NameOID.ORGANIZATION_NAME: organisation, NameOID.COMMON_NAME: common}
    return x509.Name([x509.NameAttribute(oid, text) for oid, text in parts.items()])


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _pair(draft: x509.CertificateBuilder, signer: _Signer, key: _Signer) -> Pair:
    cert = draft.sign(signer, None if isinstance(signer, _Unhashed) else SHA256())
    private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return Pair(cert.public_bytes(Encoding.PEM).decode(), private.decode())
