# Bug 501: a replay differed from the first apply

**Found by** independent model testers of the core and of the replicas, on real processes.

**How it showed.** After a plain restart, keys had other inputs' grades, sealed `complete`. Or every replica crashed at every start. It took `wave=`, or an
update to the same value, with rounds open at a snapshot.

**Cause.** `Settling.record` grouped an entry's seals by `id(spec)`. A snapshot merges equal definitions and parts a wave's from its job's, so a replay
made other groups. Those store other records and retire at other times, so a submit that had been confirmed could be refused. An opening then made up
an empty input. The check of numbering only raised an alarm.

**Fix.**

- Format 7 groups by value. The leader applies the logged bytes, and no longer its own objects. A snapshot says which migrations have run, where
  each restore used to repeat them. An opening with no input is an error. The catalog's apply was read for the same faults, and none was found.
- Each entry carries a digest of its leader's state, which covers records, answers and what each round was opened on. A replica that differs, or whose
  apply raises, is *astray*. It answers nothing, but votes and stores entries, and takes the leader's snapshot. If it wins an election it only copies
  its log and hands over. Barring it from elections could leave a sound replica with a shorter log unable to win.
- A log of format 5 or 6 is rehearsed at the start. Each entry has its leader's numbering, which shows whether the one before was grouped as it first was.
  If not, other groupings are tried. That opens a cluster which 0.5.0 left crashing.
- At the upgrade, replicas compare states before any leads, so that one which 0.5.0 spoilt does not pass its state to the rest.

**Tests.** `tests/sim/system/test_twin.py`, of whose 30 mixed seeds 2 fail on 0.5.0; `tests/rounds/test_regrouping.py`, which forces the order;
`tests/replica/test_mending.py`; `tests/upgrade/test_spoilt_clusters.py`.

**Limits.** The leader's state was the reference, until [a majority was](bug-501-spoilt-leader.md). A wrong grade that 0.5.0 has already sealed stays sealed.
The rehearsal stops after about a minute's work, and replicas that then differ mend themselves. Its first version tried every split of an entry, and ran out of
work on a real log of a `map` with waves and an update every 0.7 s. It now builds on the splits that it has found, and tries each distinct grouping once.
It took 16 to 36 s on such logs, 6 s with an update every 2 s, and 0.2 s with none.

**Cost.** Shard format 7 and link protocol 7. The leader decodes each entry, and every replica hashes what it stores; neither was measured. The first start
after the upgrade applies the log twice, and waits up to a minute for an absent replica if the others disagree, or have unsealed inputs in a job
with waves or changes. One that starts later than that takes their state.
