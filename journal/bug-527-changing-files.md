# Bug 527: `submit` graded text that no file held, or lost a first record

**Found by** an independent model tester of the clients. The lost record was admitted in [bug 144](bug-144-misread-files.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A table of over 2 MiB was saved during the run. One key was graded on the start of its essay and the end of the next. | The second pass read the live file. | Every pass goes through `cli/unchanging.py`, which compares each block's hash with the first pass's, and ends at the first length. The run stops before any changed byte, and says why. |
| `Hello,Hallo` above sentences was taken for a header. | Two words above sentences weighed enough. | Being shorter no longer suffices: one cell must be a known name, be spelt unlike its column, or stand above something other than words. Otherwise the user is asked. |
| So were `Question,Frage` and `Time,Zeit`. | One known name sufficed, whatever lay below it. | Rows whose sentences end alike and share few words are translations. Above them, all names must be known, or one must name a side or a language. One word in two languages is no header either. |
| So were `Source,Quelle` and `German,Deutsch`. | One name of a side or a language sufficed. | It no longer does beside its own translation, in up to nine languages. |

**What failed.** Asking for a second known name covered every language. But an independent model tester of the fix found that it refused ordinary headers, such as `Source,MT` and `Deutsch,Englisch`, so it was undone.

**Weighed and dropped.** Copying the file first would let the run go on, but needs as much temporary disk as the file, which may be memory.

**What no fix can do.** `source,quelle` above sentences that start with capitals has the very form of `source,mt` or `en,de`, which are ordinary headers, and `label,x` above `3,5` is a file of two columns. See `tests/known/test_527_usual_word_first.py`.

**Still open in 0.9.0.** One more rule was weighed, by reading only: doubt a row that is one known word in two languages, however it is spelt. It would ask about `source,quelle`, but also about `question,frage`, which `test_phrase_books.py` holds to be an ordinary header, and it cannot know rarer languages.

**Tests.** `tests/client/test_changing_files.py` and `test_phrase_books.py`.

**Cost.** Each pass over a large file hashes it; not measured. A table of sentences alone, under capitalised names of which none is a known one, now needs `--header`, `--key` or `--input`.
So does one of translations under such names as `Sentence,Swahili`.
