"""Eight trainers teach a small neural network to tell two spirals apart, each on data of its own.

Part-way, three of them are killed. Run it with `python examples/average_model.py`.
docs/guide-large-values.md explains it.
"""

import os
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # the trainers share this machine

import numpy as np
from fleet import local_fleet

import tallyhouse as th

HIDDEN, ROUNDS, STEPS, RATE = 160, 12, 25, 0.1
WAVE_ROUND = 3

Model = dict[str, np.ndarray]


def spirals(seed: int, count: int) -> tuple[np.ndarray, np.ndarray]:
    draw = np.random.default_rng(seed)
    radius, label = draw.uniform(0.3, 3, count), draw.integers(2, size=count)
    angle = 2 * radius + np.pi * label + draw.normal(0, 0.15, count)
    return np.stack([radius * np.cos(angle), radius * np.sin(angle)], 1).astype("f4"), label.astype("f4")


def new_model() -> Model:
    draw, model = np.random.default_rng(0), {}
    for layer, shape in enumerate([(2, HIDDEN), (HIDDEN, HIDDEN), (HIDDEN, 1)]):
        model[f"{layer}.weight"] = draw.normal(0, shape[0] ** -0.5, shape).astype("f4")
        model[f"{layer}.bias"] = draw.normal(0, 0.5, shape[1]).astype("f4")
    return model


def forward(model: Model, points: np.ndarray) -> list[np.ndarray]:
    """What goes into each layer, and last the logits."""
    flow = [points]
    for layer in range(3):
        sums = flow[-1] @ model[f"{layer}.weight"] + model[f"{layer}.bias"]
        flow.append(sums if layer == 2 else np.maximum(sums, 0))
    return flow


def step(model: Model, points: np.ndarray, labels: np.ndarray) -> None:
    *flow, logits = forward(model, points)
    slope = ((1 + np.tanh(logits / 2)) / 2 - labels[:, None]) / len(points)
    for layer in 2, 1, 0:
        earlier = slope @ model[f"{layer}.weight"].T * (flow[layer] > 0)
        model[f"{layer}.weight"] -= RATE * flow[layer].T @ slope
        model[f"{layer}.bias"] -= RATE * slope.sum(0)
        slope = earlier


def make_worker(profile: Path, number: int) -> th.Worker:
    worker, (points, labels) = (
        th.Worker(profile, name=f"trainer-{number}"),
        spirals(number, 200 + 50 * number),
    )

    @worker.handler("train")
    def train(task: th.Task) -> th.Weighted:
        model = task.input
        for batch in np.random.default_rng(task.seed).integers(len(points), size=(STEPS, 32)):
            step(model, points[batch], labels[batch])
        return th.Weighted(model, len(points))

    return worker


if __name__ == "__main__":
    with local_fleet(make_worker, processes=8, each=1) as (profile, trainers), th.connect(profile) as client:
        client.wait_for_workers(8, handler="train", timeout=120)
        model, (points, labels) = new_model(), spirals(99, 2000)
        job = client.job(
            "training", handler="train", aggregate=th.TensorMean(like=model), fanout=8, quorum=1, deadline=60
        )
        for number in range(1, ROUNDS + 1):
            round = job.submit(model, key=number)
            if number == WAVE_ROUND:
                for trainer in trainers[:3]:
                    trainer.kill()
            seal = round.result()
            model = seal.load()
            accuracy = np.mean((forward(model, points)[-1][:, 0] > 0) == labels)
            print(f"round {number:2}: {seal.fresh} trainers, accuracy {accuracy:.3f}")
