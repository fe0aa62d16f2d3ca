# A drain ended before the new members had the state

**Found by** a model that tested clients' histories under faults.

**How it showed.** A cell's seven nodes were drained into another zone, which they stopped reaching just after the offers of seats. `drain` and `remove` exited 0. With the nodes stopped, the volume and a confirmed write were lost.

**Cause.** A leaver told the catalog as soon as it learned of the move, and the drain waited only for that.

**Fix.** A draining node counts each row until four new members have synced its state and the catalog has their location. See [the hand-over](../handover.md).

**Wrong turns.** The first version listened for changes of labels and not of roles, so it missed the start of a drain. `DrainTest` showed it.

**Cost.** Each leaver installs and publishes its cell once more. A drain waits for cells whose new members are out of its reach.

**Test.** `HandoverTest.aFormerMemberIsNotDrainedUntilTheNewMembersHaveTheState`.
