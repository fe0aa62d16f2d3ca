# One death in a rack of two was held as an outage while another rack was silent

**Found by** a model that tested the latest changes to repair.

**How it showed.** In a zone with racks of 3, 3 and 6 nodes, the second rack had lost a node, and the first was off. One more node of the second then died, and was held for 10 minutes. Over 4,800 of 5,064 cells had no slack meanwhile, beside three spares.

**Cause.** A third of a zone is an outage for each rack of which half has failed. One node of two is half, and the silent rack already made up the third.

**Fix.** That half must be two nodes or more, or the whole rack.

**Cost.** If between a third and a half of a zone fails, a node whose only rack mate survives is replaced, though it may return with the others.

**Test.** `HealthTest.aLoneDeathInARackOfTwoIsRepairedWhileAnotherRackIsHeld`. `aThirdOfAZoneInRacksOfTwoIsHeld` guards the hold that must stay.
