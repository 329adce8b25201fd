# Bug 1065: Parquet intervals reached the handler as bytes

**Found by** an independent model tester of the clients, as a lead.

**Cause.** DuckDB writes durations as INTERVAL, which Arrow reads as 12 bytes.

**Fix.** They become ISO 8601 text, as other durations do. One inside a list or a struct is refused.

**Test.** `tests/client/test_intervals.py`.

**Cost.** Such a file has new inputs, so it is asked again.
