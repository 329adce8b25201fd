# Bug 188: unusual arguments gave bare errors, or could not be used

**Found by** independent model testers of the clients, among their small items.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A key gave `Conflict` for its own input, once that had been through JSON. | The input's hash covered a NaN's sign. | Senders hash an input with all NaNs alike. They add the raw hash if it differs, and the leader goes by that for a key that has it, so stored keys keep their rounds. |
| A number past 64 bits or a lone surrogate gave a bare Python error, a traceback from `job watch --after`, or HTTP 500. | Calls were encoded before anything checked them. | `Link.call` makes any such failure `Invalid`, for every call. |
| A definition over 2 MiB was a `ProtocolError`, and ended the client's other calls. | The node closed the link. | The client refuses it as `TooLarge`. |
| The longest name and key could not be read over HTTP. | A request's first line held 4 KiB. | It holds 8 KiB. |
| The dashboard showed no round of a job named `.` or `..`. | Browsers take those out of a path, however they are encoded. | A tab, which no name holds, may follow them. |
| An async client under a second `asyncio.run` raised `RuntimeError`. | Its links and events belong to the first loop. | It raises `Invalid`, and says to connect again. |
| `job export` ended in a traceback under `PYTHONIOENCODING=latin-1`. | JSON was written as the locale's text. | JSON is always UTF-8, and other output escapes what the locale lacks. |
| `map` waited for ever. | A batch that was refused whole, after the last open round had become a suspect, left nobody to judge the suspects. | A refusal moves the run on too. |
| `token list` printed a note's escapes, and `submit` on a paused job said nothing. | | The note is escaped, and `submit` says so. |

**What is left.** A key that an earlier release stored with a negative NaN is found by that input, but not yet by its plain twin: a hash cannot be undone.

**Tests.** `tests/client/test_odd_arguments.py`, `test_refused_batches.py`, and the dotted names in `tests/web/test_dashboard.py`.

**Cost.** `Submit.raw_hash`, within link protocol 4. An input that may hold a NaN is decoded and encoded once more by its sender. Not measured.
