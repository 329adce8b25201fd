from hypothesis import given, settings
from hypothesis import strategies as st

from tallyhouse.storage import spans

sets = st.sets(st.integers(1, 20))


def spanned(numbers):
    return spans.union((number, number + 1) for number in numbers)


@settings(derandomize=True)
@given(sets, sets)
def test_spans_behave_as_sets(first, second):
    assert {number for span in spanned(first) for number in range(*span)} == first
    assert spans.union(spanned(first), spanned(second)) == spanned(first | second)
    assert spans.without(spanned(first), spanned(second)) == spanned(first - second)
    assert spans.common(spanned(first), spanned(second)) == spanned(first & second)
    assert spans.gaps(spanned(first), 15, after=3) == spanned(set(range(4, 16)) - first)
