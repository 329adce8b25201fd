# Bug 3020: two jobs that were asked in turn each kept their own half of the judges

**Found by** an independent model tester, on 0.8.0.

**How it showed.** Twelve judges, and two jobs of fan-out six asked in turn. In 8 of 8 fleets a job never heard some judges in 150 rounds, and its mean was off by up to 1.2 of 5.5. Afterwards it was 0 of 8.

**Cause.** A gateway's ring of workers had a fixed order and one cursor for each need. Any pattern of traffic whose seats add up to a lap repeats on the same workers.
The leader's rotation among a home's gateways was a plain counter, with the same flaw.

**Fix.** `gateway/seating/ring.py` gives a need's workers new places at random moments, about four times a lap. Those that have had their turn stay behind the cursor, so loads stay within one task of each other.
Each zone is spread evenly on each side, from a random offset. A home's turn comes from a hash of the round's key.

| Option | Why not |
| --- | --- |
| A cursor for each job | Alternating inputs of one job would stay tied. |
| Shuffle everyone at each lap's end | A round that spans the end gives some workers two turns, so loads drift. |
| Shuffle only those ahead, at each lap's end | Rounds of exactly half a lap never mix. |
| Swap places only within a zone | With one worker in each zone, or a fan-out of one, the tie stays. |
| Draw workers at random | No even loads or zones, and a draw for each seat. |

These were ruled out on paper.

**Cost.** A shuffle is a few NumPy calls and a sort. Past 128 workers it is rarer in proportion: about one in 14 laps at 7,000. A tie in such a fleet lasts for that many laps.

**What is left.** In a cluster of over 12 gateways, each shard keeps to an arc of them, and waiting shards divide them into cells. A relayed fleet's rounds go to a home node.
So there a job does hear some workers more than others, by its shard and not by its traffic.

**Test.** `tests/seats/test_ring.py`.
