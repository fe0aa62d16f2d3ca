# Machines behind one NAT address counted as one

**Found by** a model that tested the fixes of disks and advice.

**How it showed.** In a healthy cluster no machine was safe to stop, and `rollout --by machine` could not begin. 0.7.0 had no such fault.

**Cause.** The fix of [machine-in-two-spellings](machine-in-two-spellings.md) took a shared host in two addresses for proof of one machine.

**Fix.** A host is a machine only if some node reports that it listens on that very address. The kernel's boot id would be stronger evidence, but all pretended machines of a trial share it.

**Cost.** Nodes that all use `--bind`, or still run 0.7.0, are told apart by their labels alone.

**Tests.** The last row of `AdviceTest.aMachineStopsUnderAllItsNames`, and the script `runbooks/machines-behind-one-address`.
