# `init` founded an empty cluster over one that had lost its data

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** All nodes started empty, and a repeated `init` succeeded. Epoch 2 was then granted again.

**Cause.** No roster at any seed passed for no earlier cluster.

**Fix.** Only a cluster file with a `stage` line founds, and the founding removes that line. Copies made earlier keep it, so every node must also answer that it has no roster, no note of one, and nothing set aside. The line also remembers `--for-restore`.

**Cost.** A file that 0.7.0 wrote and never founded must be made anew. An early copy of the file still founds if every machine has lost its notes too.

**Test.** `SecondFoundingTest`. The script is `testing/faults/runbooks/init-founds-over-lost-cluster.sh`.
