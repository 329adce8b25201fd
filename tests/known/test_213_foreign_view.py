from msgspec.structs import replace

from tallyhouse.node.old_view import judge_old_view
from tests.known.symptom import known, shows
from tests.node.test_saved_view import config, old, save_as_an_earlier_release, write_log  # noqa: F401


@known("a view of an earlier release names no cluster, and this one fits the folder in every way")
def test_a_view_of_another_cluster_at_the_same_addresses_is_not_believed_at_the_upgrade(old):  # noqa: F811
    own = old.view()
    write_log(old, old.cluster)
    save_as_an_earlier_release(old, foreign := replace(own, version=3, revoked=["admin"]))
    judge_old_view(old)
    shows(old.view() == foreign)
    assert old.view() == own
