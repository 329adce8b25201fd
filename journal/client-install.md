# An install for workers and drivers

## The problem

A worker's image needed a C compiler and took 166 MB, though a worker calls no C of ours. `pip install PATH/TO/CLONE` has
always given the server too, and must go on doing so.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A `server` extra | An extra can only add, so the released command would stop giving a server. It would not spare the compiler either. |
| Optional C modules | A node whose build failed would install without error. The server's libraries would still come. |
| Two packages, with the server's depending on the client's | pip would look for the client's in a registry, and the project is in none. |
| A second `pyproject.toml` over the same source | Chosen. It has the same name, so pip replaces one with the other and no file has two owners. |

A driver does use C: to unpack contributor lists, to verify a seal, and to combine a result that is stored apart. Two of those four
modules had [definitions in Python](rules-in-python.md), and the other two now do. Python imports a built module before a
source file of the same name, so a small `_name.py` beside each `_name.c` names the definition, and no import needs a fallback.

## Figures

A fresh environment takes 159 MB, of which 24 are pip and setuptools. NumPy is 73, zstandard 24 and uvloop 14. So the compiler has
gone, and the size has fallen little. NumPy is part of the API for vectors and contributors, and `submit` reads `.zst` files.

## A wrong guess

I expected msgspec's bound to be the only one that was too low. With click 8.1, 16 tests failed, because its test runner mixes
the two output streams. The lowest xxhash was a withdrawn release.

I also expected the same name to be enough for pip to replace one install with the other. From a `git+` URL it kept the one that
it had, since the versions were equal. The smaller one's version now ends in `+client`.
