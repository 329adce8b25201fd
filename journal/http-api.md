# HTTP on the loop that carries seals

**The problem.** HTTP shares the front's process with the clients' port, and a client leaves a front that is
silent for 150 ms. JSON costs time for each item, and a megabyte can hold a million.

All times are from a 32-core machine with a load average of 50 to 110, so only large ratios mean anything.

**What was built.** Conversions over 4 KiB go to a thread, and those over 256 KiB to a second one. The process
switches threads each millisecond. Inline conversion and a process of its own for HTTP were not measured.

**The wrong guess** was that a thread and a limit on bytes would be enough. The JSON decoder is one call that
holds the interpreter. Six bodies of 6 MiB at once, three of them made of `[]`, `{"":0}` and `0`, held an
honest round for 915 ms and grew the front by 573 MiB. Now brackets, colons and commas are counted before
parsing, and a refusal's frames are cleared at once. The same test, with two more bodies just inside those
counts, gave 135 to 274 ms and 95 to 135 MiB. An object of 199,000 keys still stalled the loop, in the decoder
and in `sorted`. Parsing in pieces would leave the sort, so a body over 32 KiB now goes to a child process, which
starts with the first such body. The table has the longest wait of another client's calls, in five tries at a load of 27.

| Body | On a thread, ms | In the child, ms |
| --- | --- | --- |
| 199,991 keys | 76 to 113 | 2 to 7 |
| 600,000 strings | 30 to 44 | 2 to 10 |
| 256 KiB of lists nested 8 deep | 26 to 43 | 9 to 11 |

The threshold began at 256 KiB. Such nested lists still held a thread for 13 to 27 ms at 64 KiB.

**The worst gap** to the Python client was in reading vectors, where each float was checked for infinity in Python.

| HTTP, then the Python client, ms | Before | Checked in NumPy |
| --- | --- | --- |
| 128 seals of 1,024 floats | 93, 12 | 24, 15 |
| One seal of 100,000 floats | 49, 4 | 17, 3 |

**The dashboard** polls one shared listing of the jobs rather than following every seal. With 500 jobs a
listing is 180 KB and cost the nine shard replicas about 10 ms of CPU in all. The price is that the charts
sample a job that seals over 8 rounds a second.

**Fuzzing.** `FUZZ_SCALE=15 FUZZ_SEED=1 pytest tests/fuzz --timeout 600` sent 9,000 described HTTP requests,
22,500 damaged ones, 22,500 greetings and 27,000 calls. No process died or logged an error. Of 3,656 honest
rounds the slowest took 274 ms. Atheris ran 6.2 million inputs through the five parser targets in 400 s, and
Schemathesis 2,762 cases, with no failure; its validator could not read the tuples in the schema of `/v1/live`.

A crowd of connections with no token showed that only time bounded them on the binary ports, so each process
now keeps 2,048. Unfinished TLS handshakes on the front, HTTP and replica ports are still bounded by time alone.
