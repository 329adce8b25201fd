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
- The file was first written only once a replica had heard a leader. Replicas that were killed before that restarted with no reading, lost
  the time for which they were down, and could elect each other.
  Any reading is a lower bound, so the file is now written before the first vote of a boot, and says whether the reading is current.
- That was my explanation for simulator seed 550113 at `cf1cad2`, a seal 1.74 s late, and it was wrong. The seed passed after the change only because
  one more message had shifted its faults. With the new file alone it failed as before. A trace showed a replica that was frozen for 2 s and then read its first
  reading, from a leader that had died meanwhile. A first reading was believed at once, so the clock went back 1.97 s, and that replica won the next election.
  A replica's clock is now set back only by readings that keep coming for 1 s. Never setting it back would leave a replica that is ahead so for good.
  Until then it expires history by the leader's readings alone.
  With only outages, kills, pauses and reboots, each new leader's clock was then held against true time. It had lost over 0.1 s in 2 of 635 seeds before, and in none of 800 after.
- Estimates were sent only after 0.3 s with no word from a leader, and an election after a reset takes 40 ms. One now goes before every vote.
  Letting a leader take a follower's higher clock during its term was ruled out on paper: the rounds that it had opened meanwhile would end early.
- An equal boot id was taken to mean comparable monotonic clocks. A restart in a time namespace that was ten days ahead deleted seals that were
  15 s old. Treating another namespace as a reboot would have been safe, but would stop the clock. The kernel gives the namespace's offset, so the file
  holds the machine's own monotonic time, and no time is lost.

## Can overdue rounds seal at once after every machine has rebooted?

Not without trusting wall clocks. Take a round with a deadline of an hour, and two histories. In one, all machines are off for two hours. In the other
they are off for a minute, and a time server then sets them two hours ahead. Every disk and every clock reads the same in both, yet promise 3 wants
a seal at once in the first, and promise 7 forbids it in the second. These ways out were considered, and none was built:

| Way out | Why not |
| --- | --- |
| Believe the wall clocks when all agree | That is the second history. It trades a late seal for a short one, which is final. |
| Count the uptime, if the machine id is the same | Images and containers share machine ids, so it proves nothing. It would also gain only the time to boot. |
| Ask workers how long they have held their tasks | They may have rebooted too, and one worker's word would then end every job's deadlines. |

What could be mended was the reading from before the outage. It was up to 10 s old on a shard that logged nothing, so a round with a deadline of 4 s could get all of it
again. While a round is open, the file is now written each second in which nothing was logged.

## Dials that outlive their peer

Simulator seed 953, with only outages, pauses of relays and reboots, left two healthy voters without a leader for 2.7 s. One had sent its greeting to a frozen
peer, which then rebooted. A rebooted machine resets a connection only when it is sent something, so the dial waited out its 3 s.

A dialler now beats every 0.2 s until it is answered. That cannot help a dial that is waiting for TCP's next try or a TLS handshake, so a replica
also starts a dial afresh when that node dials in. Racing several dials would cover both, and was ruled out on paper. A replica closes a gateway's older link when a newer one
greets, so a starved replica could close each winner, and a frozen one would thaw to hundreds of abandoned handshakes.
