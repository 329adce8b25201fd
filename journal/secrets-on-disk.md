# Keeping secrets out of git, and tokens from the wrong host

## Git

`tallyhouse up` writes the cluster's secret, its CA's key and an admin token into `.tallyhouse` in the current folder,
which is often a checkout. This repository's own `.gitignore` covered it, so we never saw that `git add -A` stages
them everywhere else.

| Option | Why not |
| --- | --- |
| Move the default folder under the home folder | It does nothing for `init`, `restore`, `backup` or `token issue --out`, where the user names the place. |
| Refuse to write inside a checkout | It breaks the first command of the README, and misses a later `git init`. |
| Add to `.git/info/exclude` | It misses a later `git init`, and does not go along when a folder is moved. |
| A `.gitignore` of `*` in every folder that we write to | After `tallyhouse init .`, git would ignore the user's own work. |

So a folder that Tallyhouse creates gets `*`, and a folder that existed gets only the names that were written. Each
node's folder has its own, because it is meant to be moved. A single profile or backup is added to the `.gitignore` beside it
only inside a checkout, so that a folder of backups gains no stray file. A copy that the user makes is not covered.

## Tokens

`ssl.create_default_context(cadata="")` treats the empty string as no argument and loads the system's authorities. So
an empty `ca.pem` was the one damaged CA that gave no error. A running node would also have taken it up as a renewal,
if it had looked while the file was being rewritten. It is now refused like any other.

A profile that names only loopback addresses has no TLS, but clients and workers also dial the nodes that the cluster
tells them of. Through a tunnel, that sent the token in the clear to other machines. They now refuse such an address unless
the profile says `tls = false`.

A killed `tallyhouse up` left its link to the admin profile, and later commands sent that token, without TLS, to whatever held
its ports. `up` now holds a lock on its folder, and the link counts only while the lock is held. A process id in a file
would have been reused, and a probe of the port cannot tell who listens.
