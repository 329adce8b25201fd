import asyncio
import shutil
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock
from urllib.parse import parse_qsl, urlsplit

import pytest

from tallyhouse import limits
from tallyhouse.config.store import store_named
from tallyhouse.errors import Forbidden, Invalid, TooLarge, Unavailable
from tallyhouse.store import sweeper
from tallyhouse.store.backend import URL_S
from tallyhouse.store.folder import Folder
from tallyhouse.store.moving import copy_missing

GIB = 1024 * limits.MIB
ID = "ab" * 16


def folder_at(path, node="a"):
    return Folder(str(path), "cluster", node, b"secret")


def test_a_folder_that_no_other_node_uses_is_out_of_reach(tmp_path):
    first, second = folder_at(tmp_path), folder_at(tmp_path, "b")
    asyncio.run(first.check("a"))
    with pytest.raises(Unavailable, match="mount it on all"):
        asyncio.run(first.check("ab"))
    with pytest.raises(Unavailable):
        first.open(f"1/1/{ID}")
    asyncio.run(second.check("ab"))
    asyncio.run(first.check("ab"))


def test_of_two_machines_with_folders_of_their_own_only_the_one_with_most_nodes_uses_its(tmp_path):
    folders = {node: folder_at(tmp_path / ("one" if node in "ab" else "two"), node) for node in "abcde"}
    for name in "one", "two":
        (tmp_path / name).mkdir()
    for folder in folders.values():
        with suppress(Unavailable):
            asyncio.run(folder.check("abcde"))
    asyncio.run(folders["c"].check("abcde"))
    with pytest.raises(Unavailable, match="not shared with c, d, e"):
        asyncio.run(folders["a"].check("abcde"))


def test_a_copy_of_a_folder_on_each_machine_is_not_taken_for_a_shared_one(tmp_path):
    (old := tmp_path / "old").mkdir()
    for node in "abc":
        with suppress(Unavailable):
            asyncio.run(Folder(str(old), "cluster", node, b"secret", "/old").check("abc"))
    shutil.copytree(old, tmp_path / "new")
    with pytest.raises(Unavailable, match="mount it on all"):
        asyncio.run(Folder(str(tmp_path / "new"), "cluster", "a", b"secret", "/new").check("abc"))


def test_a_move_copies_only_the_objects_that_the_new_store_lacks(tmp_path):
    old, new = folder_at(tmp_path / "old"), folder_at(tmp_path / "new")
    for name in "old", "new":
        (tmp_path / name).mkdir()
    for path in f"1/2/{ID}", f"2/3/{ID}", f"2/3/{ID}.draft":
        old.write(path, [b"data"])
    new.write(f"1/2/{ID}", [b"data"])
    assert asyncio.run(copy_missing(old, new, [1, 2])) == 1
    assert [path.read_bytes() for path in tmp_path.glob("new/cluster/*/*/*")] == [b"data"] * 2
    (cut_short := tmp_path / f"new/cluster/1/2/{ID}").write_bytes(b"da")
    assert asyncio.run(copy_missing(old, new, [1, 2])) == 1 and cut_short.read_bytes() == b"data"


@pytest.mark.parametrize(("total", "free", "room"), [(100 * GIB, 2 * GIB, GIB), (1000, 500, 400)])
def test_an_upload_leaves_the_disk_a_reserve(tmp_path, monkeypatch, total, free, room):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: (total, total - free, free))
    asyncio.run(folder_at(tmp_path).check_room(room))
    with pytest.raises(TooLarge, match=f"room for {room:,}"):
        asyncio.run(folder_at(tmp_path).check_room(room + 1))


def test_a_url_expires(tmp_path, monkeypatch):
    folder, later = folder_at(tmp_path), time.time() + URL_S + 60
    query = dict(parse_qsl(urlsplit(asyncio.run(folder.download_url(ID))).query))
    folder.check_url("GET", ID, query)
    monkeypatch.setattr(time, "time", lambda: later)
    with pytest.raises(Forbidden, match="expired"):
        folder.check_url("GET", ID, query)


def test_a_sweep_takes_old_drafts_of_a_kept_object_and_no_strangers_file(tmp_path, monkeypatch):
    folder, router = folder_at(tmp_path), SimpleNamespace(leader=AsyncMock(return_value=set()))
    for name in ID, f"{ID}.draft", "notes.txt":
        folder.write(f"1/2/{name}", [b"data"])

    def left():
        asyncio.run(sweeper.Sweeper(router).sweep_shard(folder, 1))
        return {path.name for path in tmp_path.glob("cluster/1/2/*")}

    assert left() == {ID, f"{ID}.draft", "notes.txt"}
    monkeypatch.setattr(sweeper, "DRAFT_S", -60)
    assert left() == {ID, "notes.txt"}


@pytest.mark.parametrize(
    "url",
    ["ftp://host/x", "s3://", "s3://key:hunter2@bucket", "s3://bucket?secret_access_key=hunter2", "s3://["],
)
def test_a_bad_url_is_refused_and_not_quoted(url):
    with pytest.raises(Invalid) as refusal:
        store_named(url)
    assert "hunter2" not in str(refusal.value)
