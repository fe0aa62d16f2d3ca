# Repair moved good seats to a suspect node, and nothing renewed them

**Found by** a model that tested repair under overlapping faults.

**How it showed.** Three nodes lost their network and then their power, and were replaced. They returned while another zone was cut off, and each got over 100 seats back, all suspect.
When one more node died, 13 and 17 of 200 promotes ended as `no_majority`, and those cells waited for a vouch. `status` had shown two of the three disks as trusted.

**Cause.** A rebooted node asked for no renewal while enough silent witnesses might yet confirm it. That lasted as long as they were held, or for ever beyond a partial cut.
Meanwhile it granted seats under its suspect incarnation, which repair took for healthy as it was the announced one. And a node that had once counted no old seats never counted again.

**Fix.** The node waits at most a minute for witnesses that run. While it waits, repair passes it over, and it refuses to join a cell that has slack. It counts its seats again while its incarnation is unproven.

**Not built.** The node could ask for renewal at the first offer. But renewed seats make it tick, and after another restart no witness could speak for the seats that were left.

**What is left.** It still waits for witnesses that are held, since [giving up on those](second-power-cut-stalls-six-members.md) stopped failovers. Meanwhile its seats stay suspect, as do those of volumes that are created then.

**Cost.** Such a node gets its share of seats back only after the wait.

**Tests.** `SilentWitnessesTest`, in which `itAsksForRenewalWhileThoseAreOff` is an expected failure. The count of seats was checked only by the finder's script.
