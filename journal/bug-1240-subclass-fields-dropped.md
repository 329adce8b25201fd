# Bug 1240: a pydantic model dropped the fields of a subclass that it held

**Found by** a model developer, from a lead that had not been tried.

**How it showed.** A field declared as `Grade` held a `Reasoned(Grade)`. Its `reason` was not sent, with no error, so two such inputs also counted as one.

**Cause.** pydantic dumps a part by its declared class.

**Fix.** `dumps.py` asks for `polymorphic_serialization`. That does not cover plain dataclasses, and came only in pydantic 2.13. So a part that was still cut down to a base's fields is a `TypeError`, which names them and the remedy.

**Tried and dropped.** `serialize_as_any` covers both, but skips a field's `PlainSerializer`, which would change other inputs in silence.

**A regression,** found by an independent model tester of the fixes. The check refused parts that an outer model had cut on purpose, and missed those under an alias. It now follows aliases, and passes over fields that are `None` or have a serializer of their own.

**Test.** Those on subclasses in `tests/wire/test_models.py`. No older pydantic was run: a model with its own `model_dump` stands for one.

**Cost.** Such inputs have changed, so their stored keys conflict. Each model is walked once more. Not measured.
