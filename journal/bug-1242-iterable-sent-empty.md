# Bug 1242: a pydantic model's `Iterable` field was sent empty

**Found by** an independent model tester of the clients.

**How it showed.** A chat message whose content was a list of parts reached its judges as `[]`, and the round was `complete`.

**Cause.** pydantic holds an `Iterable` as an iterator, which one dump uses up. A model is dumped twice if the first dump has anything that cannot be sent.

**Fix.** `dumps.py` reads such iterators into lists, and gives the model unread ones before and after each dump. To dump only once would have sent the model empty the next time.

**What is left.** An iterator that the program has itself read, as with its own `model_dump_json`, is empty for good, and looks like an empty list. So is one that a shallow `model_copy` shares with a model that was sent. The subclass check of [bug 1240](bug-1240-subclass-fields-dropped.md) does not look inside one.

**Test.** Those on iterables in `tests/wire/test_models.py`.

**Cost.** Each dump first walks the model. Not measured. An iterator directly inside a tuple cannot be replaced, and is refused.
