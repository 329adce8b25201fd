from tallyhouse.client.window import drafts_among
from tests.known.symptom import known, shows
from tests.replica.test_current_inputs import current, submit
from tests.replica.test_hidden_versions import Judge, story  # noqa: F401

# ruff: noqa: F811


@known("an iterator cannot show that a key will come again")
def test_a_rerun_of_an_iterator_that_is_cut_short_leaves_the_correction(story):
    Judge(story.world, "r1")
    pairs = [("k", "draft"), ("k", "correction")]
    assert [submit(story, text, replace=True) for _, text in pairs] == [1, 2]
    submit(story, "draft", replace=True, is_draft=0 in drafts_among(iter(pairs)))
    shows(current(story) == 1)
