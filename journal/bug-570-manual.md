# Bug 570: the manual promised less than the brief, or contradicted itself

**Found by** two models that listed the promises of 0.5.0, and had not written it. They named 17 places of the first kind and 19 of the second.

**Cause.** Open bugs were written up as limits, and a later feature's page made an exception that an earlier page did not mention.

## Where it promised less

| Place | Now |
| --- | --- |
| Rounds opened in a sudden overload may be late. | Open, as a known issue. The promise itself has no such limit. |
| Seals were late on 497 machines, and on a starved host. | Open, likewise. The figures stay, since they are what was measured. |
| A power cut to a majority needs every replica, overdue rounds outlast a reboot of all, and a stream stays on a frozen node. | No fix is possible. A rebooted disk may be an old copy, so a bare majority of them may lack a confirmed entry. A long outage looks like a clock set ahead. For the stream, see [bug 188](bug-188-frozen-stream.md). |
| A restore or forced recovery voids receipts, and contributor lists last a day. | No fix is possible for the first two, which go on from data that lacks those receipts. Retention is in the contract, is the job's to set, and gives `Expired`. |
| The live count is unknown beside dead nodes, and a drill lets it be 2% short. | No fix is possible: see [bug 550](bug-550-splits-and-frozen-streams.md). Nor can a pause be told from a death within 2 s, so the contract allows wrong suspicions. |
| Late work never joins a round with a key, and `carry` needs the same judges. | Left as it is. It is refused with a reason, as the brief allows. Otherwise a seal that names one version would hold another's results, or a key that is asked again would count one judge twice. |
| One job's large values delay another's, and limits are not divided by team. | The first is a known issue. [Bug 514](bug-514-one-team-shuts-others-out.md) mended the second, but for the disk that seals take. |
| An input waits behind its job's for another version, and restored jobs wait for workers. | The first is a known issue. The second is left as it is: a restore refuses every old token, so its whole backlog would otherwise seal short. |
| A job skips starts at a failover. | Open, as a known issue. |
| No container, manifest or live Prometheus has been run. | Still so. It says what was tested, and weakens no promise. |
| Costly rounds can be late, and a large seal may take 15 minutes to render. | The first is a known issue. [The slow rendering](bug-550-slow-arrays-over-http.md) is mended, and 15 minutes is only its limit. |
| After a shorter deadline, a round may state the longer one. | No fix is possible. It must seal after an earlier round, which was promised its own deadline. |
| Inputs wait for a `rate`, a provider or a budget, and `map` for workers. | Left as it is. That wait is what those features are for, and no deadline runs in it. |
| A forced recovery can lose a receipt's round. | No fix is possible, as above. It takes the loss of a majority, and `--accept-data-loss`. |
| Spend is a lower bound, and open rounds overrun a budget. | [Bugs 504](bug-504-spend-lost.md) and [524](bug-524-restart-opens-the-queue.md) mended the losses that were found. Nobody can count what a killed worker never sent, or know a task's cost before it runs. |
| A timed-out attempt is offered again only if its round needs it. | Left as it is. A round that has its quorum without the seat would close before the next attempt ended. |
| A deleted job's late tasks run on, and an isolated handler may miss set-up. | [Bug 540](bug-540-missed-cancels.md) mended the first. [Bug 525](bug-525-isolated-handlers-differ.md) has the second. |

## Where it contradicted itself

| Place | Now |
| --- | --- |
| Drains in an outage used attempts. This was listed twice. | Mended in [bug 522](bug-522-vote-closes-too-soon.md). |
| A deleted job's tasks | Mended in bug 540. |
| A key with no round under the job's version gave its latest seal in Python, and by the manual 404 over HTTP. | HTTP gave the other version's seal too. It now gives 404: `tests/web/test_key_of_other_judges.py`. |
| A change of leader and the patience | The changelog of 0.5.0 is history. seats.md has today's rule. |
| A closed connection's 3 s, and a lost gateway's three graces | seats.md now says that each lost gateway starts a wait of its own. |
| When a round closes early | concepts.md is right, and has the contract's rule as the default. |
| A cancel after a restore | operations.md now names `running=True`. |
| Old relays | Both are true of numbered releases. Only builds between 0.1.0 and 0.2.0 had relay protocol 1. |
| A value over 1 MiB | aggregates.md now says that the project's workers never send one. Such a round can still be `complete`, as workers.md always said. |
| `Retry` on the same worker, and its attempts | workers.md now mentions the move, and providers.md how the two counts differ. |
| Checking a large file | 0.6.0 only weakened cli.md. The skim is now gone, and the promise is back: see below. |
| What counts as `waiting` | 0.5.0 promised both that a slowed job's queue counts and that it does not, so no code can keep both. It stays out, as it was in that release. Counting it would also break "above zero for as long as more workers would help": the manual's autoscaler would hire for a whole backlog that its provider refuses. |
| Queued inputs after `close()` at a budget | client.md now mentions the budget. |
| A resend's outcome | protocol.md now says when it is `unknown`. |
| `map` and a withdrawn input | client.md now mentions `Cancelled` there. |
| Costly jobs, a starved majority, and starts skipped on an idle cluster | In these three the manual has the promise and the known issues had its breach. The promises stay. |

## What the fixes of 0.6.0 weakened

Every change to the manual since 0.5.0 was read for this.

| Sentence | Verdict |
| --- | --- |
| seats.md listed a frozen node or relay, and later a full link, under what patience cannot cover. | Removed. The first is mended, and the second is a known issue and no limit. |
| workers.md lists more set-up that a worker cannot see. | It was missed before too, unlisted. It belongs to bug 525. |
| After a job loses its workers, only 32 inputs start until its patience and 3 s have passed. | The price of bug 524's fix, and a known issue. |
| A token cannot drive a job above its priority. The queue on disk goes by the fullest replica. `submit` asks about more headers. `task_timeout` leaves out loading. A drain gives up a seat later. A task that moves after `Retry` may run twice. | Each is the fix of a worse bug, whose file has its cost. |
| SQLite 3.16 is required. | Older ones never worked. |

## Promises that 0.8.0 put back

Every change to the manual since 0.5.0 was read again.

| Sentence | Now |
| --- | --- |
| cli.md and input-files.md checked a large file only for its syntax, encoding and keys. | Every record is checked first, as is the largest against the job's fan-out: `tests/client/test_large_files.py` and `test_true_reports.py`. A million short records take 11 to 17 s and 72 to 145 MiB, where the skim took 1 to 2 s and 48 to 72 MiB, in one run each on one core of a busy host. |
| http.md left out a pause within the first TLS record, and its advice to close the connection did not work in a cut. | Both are mended in [bug 528](bug-528-wrong-round.md). |
| input-files.md took `Source,Quelle` for a header. | It is asked about: [bug 527](bug-527-changing-files.md). |

**Cost.** A read by key over HTTP takes two commits more. Not measured.
