# A harmless half-voted swap holds up failovers while its newcomers are cut off

**Found by** a model that tested [the members' inquiry](repair-finishes-swap-to-dead-rack.md), which causes it.

**How it showed.** A drain's swaps to another rack had one vote. That rack was cut off from the other nodes but not from the caller, one member refilled, and three others died.
Then 6 to 9 of 60 volumes got no answer until the cut ended, though the caller reached four voting members. `status` said that every cell in sight can commit. No answer was wrong.

**Cause.** The members cannot hear the swap's seats, so they veto it. They also refuse the override, since the three dead members may return. A member on the small side of a cut gives up no node, so repair's hold does not bound the wait there.

**Fix.** In an anchored cell [a swap ends no fill](../lives.md), and the script passes. At protocol level 6 it is **open**. To the members, newcomers behind a cut look like dead ones, and a swap to dead ones ends the cell. So the inquiry stays: it turns that loss into this wait.
The caller could bring the newcomers' signed answers as proof that they live. That is a change of the protocol, and was not tried. A bound by the member's own clock would end cells in any long cut.

**Test.** The script `swaps/harmless-swap-holds-up-failover` is expected to fail.
