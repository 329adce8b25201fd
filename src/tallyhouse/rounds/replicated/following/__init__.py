"""Promise 9: a following job gets one round for each round of its source.

Both jobs are in one shard. Applying an entry reads no disk, so the leader reads the source's next seals back,
and logs them as the follower's inputs in a `Feed`. That applies only at the follower's **cursor**, which it
moves in the same step. So each round is fed once, whichever leaders try, and sealing knows nothing of it.
`rounds/replicated/feeds.py` applies it.

A source lets go of an input at its seal. So while it is followed, it stores a **handover** of each as the
round opens. Handovers and seals are kept until every follower's cursor has passed them.

A key means what it means in the source. Once that has forgotten it, the follower's own latest round answers,
which is right only if it got the source's last. So a source forgets no key whose last round was **missed**,
as by a follower's cancel or close, until that follower is deleted.
"""
