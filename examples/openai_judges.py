"""Judges behind an OpenAI-compatible endpoint, asked in waves under a budget, as an Inspect AI scorer.

It needs `pip install openai inspect-ai`. Run it with `python examples/openai_judges.py`.
docs/guide-judges.md explains it.
"""

import tempfile
import time
from functools import partial
from pathlib import Path

import openai
from fleet import local_fleet
from provider import provider

import tallyhouse as th

JUDGES = 16


def make_worker(url: str, profile: Path, number: int) -> th.Worker:
    worker = th.Worker(profile, name=f"judge-{number}")
    model = openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=0)

    @worker.handler("judge", version="rubric-1")
    async def judge(task: th.Task) -> str:
        prompt = f"Is this right? Say yes or no. {task.input['question']} {task.input['answer']}"
        try:
            reply = await model.chat.completions.create(
                model="judge",
                messages=[{"role": "user", "content": prompt}],
                seed=task.seed + task.attempt,  # so that a second attempt does not repeat a bad reply
            )
        except (openai.RateLimitError, openai.APIConnectionError) as error:
            raise th.Retry(error, after=1) from None
        task.spend(tokens=reply.usage.total_tokens)  # before anything that could fail
        return reply.choices[0].message.content.strip().lower()

    return worker


def evaluate(profile: Path, answers: dict[str, str]) -> float:
    """The share of these answers that the judges accept. A tie counts as half."""
    from inspect_ai import Task, eval
    from inspect_ai.dataset import Sample
    from inspect_ai.scorer import CORRECT, INCORRECT, PARTIAL, Score, accuracy, scorer
    from inspect_ai.solver import solver

    @solver
    def recorded():
        """Stands in for the model under test."""

        async def solve(state, generate):
            state.output.completion = answers[state.input_text]
            return state

        return solve

    @scorer(metrics=[accuracy()])
    def judges():
        async def score(state, target):
            async with th.aio.connect(profile) as client:
                job = await client.job("judges")
                asked = {"question": state.input_text, "answer": state.output.completion}
                round = await job.submit(asked, key=th.key_of(asked), retry=True)
                seal = await round.result(ordered=False)
            verdict = seal.value.winner or "tie"
            return Score(
                value={"yes": CORRECT, "no": INCORRECT, "tie": PARTIAL}[verdict],
                explanation=f"{verdict}: {seal.value.counts}",
                metadata=seal.to_dict(),
            )

        return score

    task = Task(dataset=[Sample(input=question) for question in answers], solver=recorded(), scorer=judges())
    with tempfile.TemporaryDirectory() as logs:
        [log] = eval(task, model="none", log_dir=logs, display="none")
    if log.error:
        raise RuntimeError(log.error.message)
    return log.results.scores[0].metrics["accuracy"].value


if __name__ == "__main__":
    with (
        provider() as endpoint,
        local_fleet(partial(make_worker, endpoint.url), processes=1, each=JUDGES) as (profile, _),
        th.connect(profile) as client,
    ):
        client.wait_for_workers(JUDGES, handler="judge", timeout=60)
        job = client.job(
            "judges",
            handler="judge",
            aggregate=th.Vote(["yes", "no"]),
            fanout=JUDGES,
            wave=4,
            until=th.Lead(3),
            deadline=60,
            task_timeout=20,
            budget={"tokens": 50_000},
            keep_inputs=True,
        )
        answers = {f"{n} + {n} =": str(2 * n + (n % 4 == 0)) for n in range(20)}
        print(f"accuracy {evaluate(profile, answers):.2f}, in {len(endpoint.bill)} calls")
        print(f"accuracy {evaluate(profile, answers):.2f} again, in {len(endpoint.bill)} calls in all")
        time.sleep(0.5)  # spend may follow its seal by a moment
        print(f"spent {job.info().spent['tokens']} tokens, and was billed {sum(endpoint.bill)}")

        job.update(budget={"tokens": 100})
        round = job.submit({"question": "2 + 3 =", "answer": "5"}, key="one more")
        print("blocked:", job.info().blocked)
        job.update(budget={"tokens": 100_000})
        seal = round.result()
        print(f"with more budget: {seal.input()} is {seal.value.winner}")
