# Bug 342: `map` with `replace` made a key's earlier input current again

**Found by** an independent model tester of the clients. The second way was found by reading, and then shown.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A key had a draft and then a correction, and a worker died under the draft. `seal(key=)` then gave the draft's grade, even if another driver had made the correction. | `map` asked for the draft again with `replace`. | An input that has had a seal is asked again without `replace`. If its key has moved on, it keeps that seal. |
| The same, where the correction had its grade and the draft waited for workers. | The draft was taken last. A lost round or a trial of versions can turn the order too. | The correction is then submitted once more, and finds its round: `client/corrections.py`. |
| The same, after a bad draft was tried on another version. A second tester found this. | The correction was still current for its own version, so its `replace` changed nothing. | A `replace` also puts its round first for callers that name no version. |

**Weighed and dropped.** Asking a replaced draft again, and then restoring its correction. `map` does not know other drivers' corrections.

**Tests.** `tests/client/test_corrections.py`.

**Cost.** A replaced input that the fleet let down stays short. In the second way the draft is current for one call's time, or until the run is repeated if its driver dies just then.
