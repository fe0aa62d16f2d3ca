# A restored zone was not found old once its outside witnesses had been drained

**Found by** a model that followed a lead from reading the code.

**How it showed.** In simulation, a zone was imaged, the other zone's nodes were replaced by new ones, and a write was confirmed. The first zone was then restored, and answered without the write.

**Cause.** A rebooted zone waits for a witness in another zone, but not for one that is drained. The image listed only such witnesses, so it waited for nobody. Their successors had its later ticks, and were never asked.

**Fix.** A node whose listed witnesses have no active one in another zone also asks, and waits for, those that it would choose there now.

**Test.** `RebootTest.aRestoredZoneAsksTheSuccessorsOfItsDrainedWitnesses` fails without the fix. It was not run on real processes.

**Cost.** None for a node whose list is current.
