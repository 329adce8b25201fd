# Benching for one kind of work

## The problem

Strikes belonged to the worker. With 12 of 30 workers taking 3 s, six rounds of a job with a deadline of 0.5 s benched all 12. A vote
with a deadline of 30 s then sealed `complete` on the 18 fast workers, with no fault anywhere. A benched worker is not a candidate, so
its seat leaves the base: benching is evidence, and it was being used for a question that it says nothing about.

## What was built

A gateway keeps a card of strikes for each handler and version. Each strike has a reach: the deadline that was missed, or any deadline
for a failure. The card keeps a worker's four furthest strikes, and the least of those is the longest deadline for which it is benched.
So three misses at 30 s and one at 1 s bench it for 1 s, and not for 30. A good result clears one card, and not the others.

A missed deadline is kept to its handler too. The contract only asks that it be kept to deadlines no longer, but a slow handler says
nothing about a quick one on the same worker, and benching too little only costs time.

## How the leader learns of it

The leader counts a round's candidates as a gateway's able workers less those seated in the round. "Able" now depends on the deadline.
These were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Count the supply for every pair of need and deadline | 500 jobs with 500 deadlines would make 500 counts and 500 rows in each report, with nobody benched. |
| Keep the slow in `able`, and add them to each round's `seated` | Their free slots would draw seats and admit inputs that they then cannot take. A gateway with no part in a round reports nothing of it. |
| One supply for each need, with a further one for each deadline that somebody is benched for | Chosen. With nobody benched it adds an empty list to a report. |

A gateway tells at most 8 such deadlines apart for a handler, and rounds the others down, which benches nobody for more than it earned.
A gateway that has not had a round's terms leaves every benched worker out of `seated`. That can only overcount candidates, and
the seat that is then dealt to it brings the terms.

## What it does not do

A job that mixes versions has a card of its own, since the gateway does not know which version a worker ran for it.
