# A lone death was held while another zone's uplink flapped

**Found by** a model that tested under stress.

**How it showed.** A dead node counted as held, and nothing was repaired for the 46 s that were watched. It showed in one run of four, and in two of six simulated ones.

**Cause.** Its observer also missed two peers in the flapping zone, so the death passed for part of an outage that was still spreading. Each flap renewed that belief.

**Fix and cost.** See [flapping-starves-repair](flapping-starves-repair.md).

**Test.** `NeglectTest.aLoneDeathIsRepairedWhileAnotherZonesUplinkFlaps`.
