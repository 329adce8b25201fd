# A clock that no wall clock sets

## The problem

0.1.0 stored the difference between a shard's clock and the machine's wall clock, and used it at each start. When every
node restarted and one had its wall clock two days ahead, that node could win the election. Its reading became the
shard's, and every replica deleted the contributor lists, kept seals and keys that had "expired".

Two promises pull against each other here. Nothing may expire early, and after an outage overdue rounds must seal at once
and missed starts be reported. After every machine has rebooted, a true outage of two days and three wall clocks that are
two days ahead look exactly alike.

## Options

| Option | Why not |
| --- | --- |
| Believe the median or the lowest wall clock | Nodes share a time server, a hypervisor or an image, so they go wrong together. |
| Believe wall clocks up to a bound, such as an hour | A `keep` or a window for late work under the bound still ends early. |
| Two clocks: wall time for deadlines, proven time for retention | A wrong clock still seals open rounds short, and that cannot be undone either. |
| Count no time across any restart | It breaks promise 3 after a plain crash of all the processes, where the time is known exactly. |
| Count the machine's uptime after a reboot | The data may have moved to a machine that was up already. |
| **Take the highest reading that cannot be ahead, and let wall clocks move only schedules** | Chosen. |

Only the last was built. The kernel's boot id says whether the monotonic clock can be compared with a stored reading.
Since every reading is a lower bound, replicas can take the highest among them, so one machine that did not reboot
keeps the time for all. A replica sends its reading after each step while it has no leader. It then arrives between the
trial and the vote, and a leader never has to jump its clock during a term, which would cut workers' graces short.

What is given up: after every machine has rebooted, a round whose deadline has really passed gets the rest of it. If all
the wall clocks are ahead, periodic jobs report starts that they did not miss.

## What went wrong on the way

- The first version moved each schedule back by the outage and nothing else. The simulator's check that successive
  rounds start a whole number of periods apart failed on 2 of its regular seeds. The check was right, since readers
  compare `started` too. A seal's `started` now includes the time for which the clock had stood still.
- The outage is logged as the excess over what the log already has. A plain "add this much" could be logged twice, by a
  leader that died just after the commit and by its successor.
- An idle shard logs nothing, so its last entry can be days old. The clock's file is therefore written every 10 s.
