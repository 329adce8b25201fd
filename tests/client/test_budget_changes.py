"""Changes of one budget that are made at once lose none of each other."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th


@pytest.mark.parametrize("method", ["change_budget", "update"])
def test_each_of_several_handles_adds_its_name(client, crew, method):
    job = crew.job(th.Sum(), budget={"usd": 1})
    handles = [client.job(job.name) for _ in range(6)]

    def add(number):
        handle, more = handles[number], {f"n{number}": number}
        handle.update(budget=handle.spec.budget | more) if method == "update" else handle.change_budget(more)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(add, range(6)))
    assert job.info().spec.budget == {"usd": 1} | {f"n{n}": n for n in range(6)}


def test_an_update_drops_the_names_it_saw_and_does_not_put_back_an_amount_unseen(client, crew):
    job = crew.job(th.Sum(), budget={"usd": 1, "tokens": 1, "calls": 1})
    client.job(job.name).change_budget({"usd": 5, "calls": None})
    with pytest.raises(th.Conflict, match="change_budget"):
        job.update(budget={"usd": 1, "tokens": 2})
    assert job.info().spec.budget == {"usd": 5, "tokens": 1}
    job.update(budget={"usd": 1})
    assert job.info().spec.budget == {"usd": 1}
    for bad in {"usd": -1}, {"": 1}, 3:
        with pytest.raises(th.Invalid):
            job.change_budget(bad)
    job.change_budget({"usd": None})
    assert job.info().spec.budget is None


@pytest.mark.parametrize(
    "between", [th.Job.pause, lambda job: list(job.seals(follow=False))], ids=["change", "read"]
)
def test_another_call_does_not_count_as_having_seen_the_budget(client, crew, between):
    job = crew.job(th.Sum(), budget={"usd": 100, "tokens": 1})
    client.job(job.name).change_budget({"usd": 10, "calls": 5})
    between(job)
    with pytest.raises(th.Conflict, match="change_budget"):
        job.update(budget={"usd": 100, "tokens": 2})
    job.update(budget={"tokens": 2})
    assert job.info().spec.budget == {"tokens": 2, "calls": 5}


def test_a_change_of_its_own_does_not_count_as_having_seen_anothers(client, crew):
    job = crew.job(th.Sum(), budget={"tokens": 1})
    client.job(job.name).change_budget({"usd": 10})
    job.update(budget={"tokens": 2}), job.change_budget({"calls": 1}), job.update(budget={"tokens": 3})
    assert job.info().spec.budget == {"tokens": 3, "usd": 10}
