# Drains on Kubernetes, and backups that take themselves

A model that tried 0.6.0 as a new user found that an application of priority 1000 evicted a node, and that `kubectl drain` passed four of seven machines in 0.6 s.
A backup needed the key that can change everything, and had no timer, metric or pipe.

## The guard on drains

A drain skips a DaemonSet's pods, so no disruption budget can cover them. Only the last option was built, and the others were judged on paper.

| option | verdict |
| --- | --- |
| A webhook that asks `what-if` | It could pass many machines at once. But it is a new service with a certificate, and must remember what it has allowed |
| A guard pod beside each node, under a budget | Twice the pods, and a machine that lacks its guard shows no sign of it |
| A Deployment | It restarts pods when the manifest changes, past the rollout's checks |
| A StatefulSet | Scaling down stops the highest number, and not the machine that was given up |
| **A bare ReplicaSet, one pod to a machine, with a budget of one** | It needs no code. The operator must keep its size equal to the number of machines |

Three details follow. The manifest has no `replicas`, or applying it to a grown cluster would stop nodes. Its selector has a second label, or it would adopt the old DaemonSet's pods and delete all but one.
And it lists the tolerations that a DaemonSet gets unasked, or a machine that is cut off from the control plane would lose its node after five minutes.

`testing/kubernetes/check.py` takes 58 s on two cores. It takes away the budget, each priority class and the tolerations in turn, and each time its check fails. The tolerations are only read from the admitted pod.
The change from the old DaemonSet was not tried.

## The backup's credential

A reader's credential would have had to gain the list of all volumes and the whole roster, on every host. It also opens supervised volumes' blocks for writing. So backups have a role of their own.
It takes the bit of the claims that was always set, in the form that 0.6.0 reads as a reader's. The pair keys took every role but the reader's for a server's, and now name both.

## The age

A file for a node exporter would miss backups that are piped or taken elsewhere. So the command tells the nodes, which keep the date in the roster. A node lowers a date from the future to its own time.

A successful write proves little, as a pipe's buffer of 64 KiB holds all of a small backup. So the command waits until that buffer is empty. A reader that takes all and then fails cannot be seen from this end.

The timer deletes by age, and only after a whole backup. Keeping the newest 14 would let a run of partial ones push out every whole one.

## Measured

Nine nodes and the command shared two cores. Each figure is one run of the whole command, on volumes with no keys. No larger cluster was timed.

| command | 10 volumes (408 bytes) | 5,000 volumes (164 kB) |
| --- | --- | --- |
| `backup FILE`, with the cluster file | 0.72 s | 1.63 s |
| `backup FILE`, with the credential | 0.78 s | 1.86 s |
| `backup -`, with the credential | 0.65 s | 1.85 s |
| `restore -`, which only checks | 0.34 s | 0.31 s |
| `restore - --trust-records`, into a new cluster | 4.4 s | 10.2 s |
