# Tokens that expire

## The problem

An operator could not tell when a token was safe to revoke, and workers exited on a revocation though their profile already held the next token.

## Expiry

| Option | Why not, or why |
| --- | --- |
| A time in the token's claims, as in a JWT | Each node would compare it with its own wall clock. One wrong clock would then turn away a third of the fleet, against promise 7. It also needs a new form of token, and a sweep of open connections. |
| That time, checked by a majority of the catalog's clocks | One bad time server sets them all wrong. |
| **The catalog counts the time down, and then revokes it** | It uses no wall clock, and revocation already reaches every connection, relay and backup. |

Every replica counts on its own monotonic clock, from when it first sees the token, so a failover loses nothing. The leader logs what is left once a minute, and only while some token is counting.
So a token never expires early. It expires late by the time that all of the catalog's replicas were down, and by up to a minute more for each such outage.

## Last use

Asking every process when someone lists the tokens would cost nothing meanwhile, but a restart would then make a token look unused. So each front and gateway reports a token when it first lets it in,
and once a minute while it is used or holds a connection. That is a small entry a minute for each such process, whatever the fleet's size.
