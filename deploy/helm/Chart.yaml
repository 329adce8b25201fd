apiVersion: v2
name: tallyhouse
description: Turns a swarm of unreliable workers into answers that arrive on time.
version: 0.9.1
kubeVersion: ">=1.27.0-0"
