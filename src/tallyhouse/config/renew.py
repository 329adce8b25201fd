"""Renews the certificates that `init` made. It needs no cluster, since expired ones would shut it out."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from tallyhouse.config.addresses import check_host
from tallyhouse.config.certs import Pair, alike, make_node_cert, renew_ca, with_renewed
from tallyhouse.config.files import read_text, write_file
from tallyhouse.config.init import CA_CERT, CA_KEY, SHARED_NAMES, shared_names
from tallyhouse.config.private import ignore_folder
from tallyhouse.config.profile import load_profile, profiles_in, write_profile
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.model.view import endpoint


def renew_certificates(root: Path, new_names: Sequence[str] = ()) -> list[Path]:
    """Returns the nodes' folders. One that has moved away is made again, with only the renewed files."""
    admin, old = load_profile(root / "admin.toml"), Pair(read_text(root / CA_CERT), read_text(root / CA_KEY))
    if not all(alike(admin.ca or "", old.cert)):
        raise Conflict(f"{root / 'admin.toml'} trusts a CA that `init` did not make; renew with its issuer")
    for name in new_names:
        check_host("the name", name)
    ca, shared = renew_ca(old), dict.fromkeys([*shared_names(root), *new_names])
    try:
        if new_names:
            write_file(root / SHARED_NAMES, "".join(f"{name}\n" for name in shared))
        for name, address in admin.nodes.items():
            pair = make_node_cert(ca, name, endpoint(address, 0)[0], *shared)
            (root / name).mkdir(mode=0o700, exist_ok=True)
            ignore_folder(root / name)
            for file, text in (CA_CERT, ca.cert), ("node.key", pair.key), ("node.pem", pair.cert):
                write_file(root / name / file, text)
        for path, profile in profiles_in(root, admin.cluster).items():
            write_profile(path, replace(profile, ca=profile.ca and with_renewed(profile.ca, ca)))
        write_file(root / CA_CERT, ca.cert)
    except OSError as error:
        raise Invalid(f"cannot write under {root}: {error.strerror}") from None
    return [root / name for name in admin.nodes]
