"""Checks a drill's records against each promise. It shares no logic with the server.

- Promise 1: Each outcome agrees with the contributor lists, and with the outcome of every resend. Each
  contributor really sent its result, and counts once. Each result of a surviving worker gets an outcome.
- Promise 2: All readers and nodes have the same seals and lists, in order. Each task had its round's input.
  Each result is recomputed: exactly, or to 1e-12 for `stats` and `vector_mean`, as the audit's own arithmetic
  is plainer than the product's.
- Promise 3: Each seal is held by its deadline plus 1 s, on a schedule that the drill works out itself. After
  a time without a majority, that second counts from its end, as does the deadline of an input submitted
  during it. No task begins before its start. A start is skipped only as overload, while a node is starved or
  lost or in the 5 s after. One with no confirmed input counts as skipped.
- Promise 4: Floor, quorum, status and seat counts add up. A round closes early only at its quorum, or when no
  seat can answer. Each count of seats fits what really happened.
- Promise 5: Late work obeys the job's policy, share and window, and joins the earliest open round. Each
  refusal's reason is true.
- Promise 6: Each node's count, asked ten times a second, lies between the workers that were steady for the
  last 2 s and those not gone for the last 2 s. On one machine, an isolated node says `unknown`.
- Promise 7: Every node is serving at the end and has every seal. No call fails for good.

Promise 8 has no check of its own: it holds when every job keeps promises 3 and 4.
"""
