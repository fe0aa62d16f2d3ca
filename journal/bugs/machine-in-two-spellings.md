# A machine under two names counted as two machines

**Found by** a model that followed the runbooks on real processes.

**How it showed.** `nodes.csv` had `db1` and `Db1`. `what-if --keep-slack machine:db1` called a disk's replacement safe, and 29 of 264 cells were then lost.

**Cause.** A label was taken for proof that two nodes fail apart. Only zones were checked for their spelling.

**Fix.** A file whose machines or racks differ only in case is refused. That does not help a running cluster, or `db1` beside `db1.example.net`. So every forecast also stops a place under all its names: those that differ only in case, and machines whose nodes share a host in their addresses. `status` names such places. `127.0.0.1`, `::1` and `localhost` are exempt, since a trial cluster has all its pretended machines there.

**What is left.** Placement still goes by the labels until an operator corrects them. Two names at two addresses of one machine cannot be told from two machines.

**Test.** `AdviceTest.aMachineStopsUnderAllItsNames`, and two rows of `FormatsTest`. The script is `runbooks/machine-in-two-spellings`, whose file is now refused.
