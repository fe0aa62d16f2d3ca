# A request key could be both granted and refused during an upgrade

**Found by** a model that [designed the request keys](../request-keys.md#a-key-that-visits-two-releases) of 0.7.0. It was only read.

**How it showed.** One try of a keyed promote, attach or switchover reaches a gateway of 0.6.0, and another a gateway of 0.7.0.

**Cause.** 0.6.0 relied on marks that 0.7.0 no longer serves.

**Fix.** No code changed. A node of 0.8.0 never runs beside one of 0.6.0, and it judges keys as 0.7.0 does. The fault stays in the step from 0.6.0 to 0.7.0, whose programs are released and cannot be changed. A cluster that takes that step with an outage does not meet it.

**Tests.** The upgrade from 0.7.0 repeats keyed writes at gateways of both releases, and its judge requires the same answer. It no longer excuses any answer of an old node or caller.
