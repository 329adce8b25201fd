# Credentials in errors

**The problem.** A seal keeps its errors for good, and exceptions quote API keys.

Only the worker knows its environment, so it does the redacting. Redacting whatever looks random was rejected, since that
takes request ids and hashes, which are what people need from an error. Known values and known shapes are replaced, and
`add_secret` covers the rest. The text is searched before it is cut to length, with 8,192 characters on each side of the cut,
so a 10 MB message stays cheap and no half of a key survives.

That first version (`cf1cad2`) was wrong in both directions.

## It missed refused values

A handler that caught an error and returned its text had that text quoted by the leader, key and all. The leader can find
a key by its shape, but it does not know the worker's other secrets. The worker does not know the aggregate, so it cannot
tell which values will be refused. Only the last of these options was built.

1. *Quote no text.* Safe, but "the handler returned 'Pass.'" is the whole use of the message.
2. *Redact returned values on the worker.* That changes results in silence.
3. *Fail a task whose value holds a secret.* With `DB_PASSWORD=postgres`, every answer about databases would be lost.
4. *Put a flag in the row's word, which is 0 for a blob.* This was the first plan. Gateways and relays turned out to use that
   word for the blob's index and length, so it never reaches the leader.
5. *Write the value's length in MessagePack's 32-bit form.* It is the same value to every decoder, old nodes included, and
   nothing between the worker and the leader has to know. The leader then shows only its size and its numbers.

A value whose only secrets have well-known shapes is not marked, so the usual case keeps its text. One of 64 KiB or more is
never quoted, so that the worker need not search it.

Messages that shorten a value, such as those of `reprlib`, left the ends of a key. A known key is now also found by its first or last 12 characters.

## It mangled everyday text

Work with models is full of "token" and "key". `eos_token='</s>'` was redacted, and so was every "200000" while
`MAX_TOKENS_PER_MINUTE` had that value. Names are now of two sorts. One that can only mean a secret, such as `api_key` or
`JUDGE_KEY`, counts with any value. One that hints counts only with a value that is no word. Where a variable's name is
in doubt it is believed, since a leak costs more than a mangled word.

`looks_random` decides by whether a stretch splits into words and a short number. Of 100,000 random strings of letters and digits
it missed 1,368 at 12 characters, 347 at 16, 81 at 20 and 1 at 32. For hexadecimal it missed 326, 2, 0 and 0.

## The cost

The leader now searches workers' errors too, since a worker in another language may not have. Each figure is the best of five
runs on a busy AMD EPYC machine.

| Work | Each pattern searches text that has its word | Each pattern is tried only where its word is (chosen) |
| --- | --- | --- |
| The leader, on an ordinary error of 900 bytes | 70 µs | 102 µs |
| The leader, on 2,000 bytes of "token", "key", "password" and the like | 3,940 µs | 1,360 to 1,470 µs |

The second was chosen because the leader's worst case is what delays other jobs. A round keeps three errors. On the worker, a
number or a short vote costs nothing more. A dict of 560 bytes takes 8 µs to encode and search, and a string of 65 KB 115 µs.
