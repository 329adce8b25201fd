# Bug 763: the skim of a large file passed what a small one is refused for

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A row of totals was graded, if three empty rows followed it. | Only a piece's last three rows were looked at. | The last row that has any text is. |
| An empty or overlong key was refused only after 2,500 rounds. | Skimmed keys were checked only for repeats. | They get the whole check. |
| So were two records on one line. | The library's reader of lines needs no line end. | Each line is decoded by itself. |

**Tests.** The last four damaged files of `tests/client/test_large_files.py`.

**Cost.** A slower skim. Not measured. [Bug 570](bug-570-manual.md) later removed the skim.
