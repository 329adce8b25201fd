# Dependencies

A library earns its place by taking a hot loop out of Python, or by doing a job that is risky to write again.
All are permissively licensed. `pyproject.toml` gives lower bounds for those who install the package;
`requirements.txt` pins the versions that `make` and CI use, and `make pin` renews them.

The product began with no native code of its own, so that `make demo` needed only Python. It now has
[C modules](../docs/contributing/architecture.md#native-modules), which [halved its CPU](speed.md#from-8-cores-to-under-4) together
with other changes. They use only Python's C API and libc, and need a C compiler and Python's headers to build. setuptools
builds them from `pyproject.toml` alone, and so replaced hatchling. It has a lower bound and is not pinned. Workers and drivers have
[an install without them](client-install.md). `make test-lowest` tries the libraries' lower bounds.

Timings are the best of five runs of a micro-benchmark, on Python 3.11 and one core of a 32-core VM.

| Library | Job | Against the standard library |
| --- | --- | --- |
| numpy | Gateways' tables of workers; aggregates; the drill's audit | Checking and marking 500 seats: 1.4 µs, against 12 µs with lists. |
| msgspec | Messages, stored records and settings, checked against their types | 100 small records there and back: 15 µs, against 112 µs for `json`, which checks nothing. |
| xxhash | Checksums on what is stored | 64 KiB: 0.7 µs, against 16 µs for CRC-32 and 37 µs for SHA-256. |
| zstandard | Contributor lists and snapshots | 2,000 worker names, 25 KB, at level 1: 6.0 KB in 39 µs, against 7.4 KB in 68 µs for zlib. |
| uvloop | The event loop of a node's processes | Not measured here. It has asyncio's interface, so it is one line to remove. |
| cryptography | Making the CA and certificates; AES for tasks' tickets | `ssl` cannot make them, and the `openssl` command may be absent. |
| aiohttp | The HTTP API and dashboard | `http.server` is not meant for production, and an HTTP parser is risky to write. |
| prometheus-client | The metrics format | None. |
| click | The command line | `argparse` would do; click makes it easy to import only the command that runs. |
| rich | Tables and progress displays | None. |
| psutil | Finding a node's processes, and their CPU and memory | Parsing `/proc` by hand. |
| tomli-w | Writing settings and profiles | `tomllib` only reads. |

For development: pytest with xdist and timeout, hypothesis, jsonschema, ruff and mypy.

## Not taken

- **A JWT library.** A token is five fields and one HMAC, with one algorithm and nothing to negotiate.
  Checking one takes 2.5 µs, and 0.07 µs from the cache.
- **RSA certificates.** The server's side of a handshake took 1.7 ms of CPU with P-256 and 2.1 ms with
  RSA-2048 (means of 300). We expected a far wider gap: the signature is not most of the cost, so a wave of
  reconnects needs pacing with either key.
