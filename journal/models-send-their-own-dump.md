# A model sends its own dump, asked for once

**Problem.** Four fixes in a row had each added an argument or a second dump: `mode="json"` for dates, `exclude=` for bytes, `polymorphic_serialization` for subclasses.
Our `exclude={}` then overrode that of a model's own `model_dump`, and a hidden answer key reached the judge (bug 1302). An `Iterable` that had been logged first was graded as `[]` (bug 1242).
Checking the kind found two more: a pydantic dataclass sent its excluded fields, and a `SecretStr` arrived as asterisks, so that two inputs counted as one.

**Rule.** `model_dump()` is called once, with no arguments. What the encoding lacks is converted leaf by leaf, with pydantic's own text for it. What the dump would lose in silence is refused.

| Question | Options | Choice |
| --- | --- | --- |
| A subclass where its base is declared | Ask for its fields; follow pydantic and drop them; refuse | Refuse. The first sends what a base class may have been declared to hide. The second silently changes programs that followed the manual of 0.8.0. |
| An iterator | Check only those in the dump; check those in the model | The model's. A `model_dump` that asks for JSON reads them before we see any. |
| An iterator that we have read | Leave it used up; put the items back | Put them back, or `key_of(x)` and then `submit(x)` would fail. |
| A model inside another, whose own `model_dump` hides a field (bug 1560) | Follow pydantic; put its own dump in its place; refuse | Refuse, if the outer dump shows a value that the inner one does not. Following pydantic was the first choice, and sent the answer key in every way of nesting that was tried. The inner dump could show what the outer one hides. Values are compared, not names, so that an override for aliases, `exclude_none` or JSON passes. |
| A plain dataclass with `Field(exclude=True)` (bug 1561) | Send it; leave it out | Leave it out. It was hidden inside a model that declared it, and sent when alone. |
| A dict, list or tuple with a `model_dump` | Send its items; ask it | Ask it. Containers were recognised first, so its hidden key was sent. |
| An excluded or private iterator that a computed field reads | Keep its items; refuse | Refuse, if it shows use and the model has code that could have read it. The second send was empty. Keeping it would hang on an endless one that nothing reads. Only such an attribute and the fields of a model in it are looked at, since an excluded field often points back at a whole tree. |
| A `SecretStr` | Asterisks; the secret; refuse | Refuse. |

pydantic's iterator counts what it has given. That alone missed a model that was built from another's fields, and two models on one generator, so the iterators that it wraps are checked too.
One that shows no position, such as a shared `map`, is taken to be the model's own.

The first check of subclasses went by the dump's keys alone, and refused an outer model that hid just a subclass's own fields on purpose. It now asks which class the field declares.

**Cost.** A serializer with `when_used="json"` is no longer used. It had been used only if the model happened to hold a date or the like.

**Tests.** `tests/wire/test_models.py`.
