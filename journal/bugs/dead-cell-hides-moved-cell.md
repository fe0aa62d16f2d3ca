# Calls to a dead cell hid a whole cell that had moved

**Found by** a model that recorded clients' calls under faults. 0.5.0 has it too.

**How it showed.** A client knew two volumes on the same four nodes. One moved away, and the four died. While anyone kept reading the other, every read, put and switchover of the moved one ended as `no_majority`: 8 of 8 over 40 s.

**Cause.** The limiter holds rounds whose members are silent, since that may be a queue. The dead cell's round never ended, and a held round sends nothing, so it never learned of the move. Silence was taken for proof of where the cell is.

**Fix.** Once the silence has lasted 3 s beyond any reported queue, the held rounds go, outside the window. The script's calls now take 1 s at most.

**A fix that failed.** Simply ending the hold put the rounds of dead cells in the window. After a flood they then braked healthy cells by 585 ms, and `OverloadTest` caught it. Asking the catalog from a held round was not tried, as the catalog may be cut off too.

**Cost.** A client goes on sending to the dead members of each cell that it is asked about.

**Test.** `DeadNeighbourCellTest`.
