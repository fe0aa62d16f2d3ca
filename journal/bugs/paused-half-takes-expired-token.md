# A resumed machine with four seats of a cell takes an expired token

**Found by** a model that tested [the votes of machines](resumed-machine-takes-expired-token.md).

**How it showed.** A cluster had two machines. One was paused while an operator's token expired, and heard nothing for a second after it resumed. It granted about half of 40 promotes with that token.

**Cause.** One machine's word for the time is enough if it has most of the cell's members. On two machines, every cell has such a machine.

**Fix.** **Open.** None was built. That machine cannot tell its own pause and a cut from the other's death, and refusing would stop every token's failover after such a death. With three machines or more, placement gives none four seats.

**Test.** The script `guards/paused-half-takes-expired-token` is expected to fail.
