from tallyhouse.backup.credentials import aged
from tallyhouse.backup.file import Tokens
from tallyhouse.wire.api import TokenInfo


def test_a_token_that_ran_out_while_the_backup_lay_unused_is_restored_as_revoked():
    lives = {"for ever": None, "a day": 86_400, "an hour": 3600, "leaked": None}
    listed = [TokenInfo(id=id, role="worker", expires_in=seconds) for id, seconds in lives.items()]
    tokens = aged(Tokens(listed, ["leaked"], read_at=1000, revoked_by=1000), now=8200)
    assert [each.expires_in for each in tokens.listed] == [None, 79_200, 0, None]
    assert tokens.revoked == ["leaked", "an hour"]
