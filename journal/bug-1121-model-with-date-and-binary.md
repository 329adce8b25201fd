# Bug 1121: a model with a date beside binary data was refused

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A pydantic model with a date or a set, and an array or bytes that are not UTF-8, was `Invalid` as an input and failed its seat as a result.

**Cause.** Dates take their text from the model's JSON form, which was asked for whole. Binary data has none.

**Fix.** Bytes and NumPy values are left out of that form, and put back. Converting each date alone was ruled out, since it would pass over the model's own serializers.
Binary data under an alias, or under a key that is not text, is still refused beside a date, with a `TypeError`.

**Test.** `tests/wire/test_models.py`.

**Cost.** Such a model is walked once more for each level. Not measured.
