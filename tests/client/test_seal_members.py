import json
import pickle
import threading
from types import SimpleNamespace

from msgspec.structs import replace

from tallyhouse.client.rounds import Seal
from tallyhouse.client.seal import BaseSeal
from tests.rounds.bench import Bench


def test_a_seal_says_how_many_starts_were_skipped_before_it():
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    assert BaseSeal(replace(bench.seals[0], skipped=3), bench.spec).skipped == 3


def test_a_seal_says_what_closed_its_round():
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    assert BaseSeal(bench.seals[0], bench.spec).closed_by == "quorum"


def test_a_seal_pickles_without_its_client_and_turns_into_a_dict():
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    seal = Seal(bench.seals[0], bench.spec, SimpleNamespace(blobs=threading.Lock()))
    seal.reused = True
    copy = pickle.loads(pickle.dumps(seal))
    assert (copy, copy.value, copy.reused, copy.explain()) == (seal, seal.value, True, seal.explain())
    assert json.loads(json.dumps(seal.to_dict())) == dict(copy) and dict(copy)["status"] == "complete"
