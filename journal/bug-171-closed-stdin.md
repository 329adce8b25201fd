# Bug 171: programs aborted when started with standard input closed

Found by an independent model tester of files and reports. `submit`, `job export` and workers did their work and died of SIGABRT.

The event loop took descriptor 0, and libuv asserts when it closes one of 0 to 2. Importing the package now opens `/dev/null` on any
of them that is closed, before a loop or a socket can take it.

**Test:** `test_a_command_ends_well_with_streams_closed` in `tests/client/test_standard_streams.py`. **Cost:** three system calls at import.
