# Founding a cluster from a Helm chart

**The problem.** Each pod was seeded by `tar | kubectl exec`, which rules out GitOps, and Pod Security `baseline` refused the pods for the `hostPath` that held the marks.
A node's founding files cannot simply go in a Secret: a blank volume that got them again would vote as if it had promised nothing.

| Option | Verdict |
| --- | --- |
| A node founds when every peer is blank too | A cluster that has lost all its disks would start again in silence, under the same id. Promise 7 says that it stops. |
| Founding files that expire soon after the install | A slow scheduler would outlast them, and a volume lost in that time would still be unsafe. |
| Helm makes the secrets | It cannot run `init`, and a sync would restore what a pod had used up. |
| **A job runs `init` into Secrets that are not the chart's. Each pod removes its founding files from the Secret before it writes them.** | Chosen. A JSON patch's `remove` fails the second time, so they are used at most once. |

**Cost.** A pod that dies between that patch and its rename leaves the cluster unfounded, and it must be installed afresh. Nothing has been stored by then.
The marks are now in the pod's own memory, so a new pod votes only once its peers have confirmed it.

**A wrong first draft** replaced any profile's Secret that it found, taking it for an earlier try's. That would have deleted `tallyhouse-worker` of a cluster made by the old manifests. It now goes by a label, and refuses.
