# After a bar that missed three nodes, attaches hung beside a renewed member

**Found by** a model that tested the change that lets a bar miss three nodes.

**How it showed.** A node rebooted while it reached only three others, and repair renewed its seats. The other three died, and `bar` exited with 0. Attaches of any server then timed out, though `status` said that the cells could commit.

**Cause.** The bar's notice made every member compare rosters, even those that had saved the bar. With one of them [rebooted and unchecked](bar-leaves-no-room-for-old-disk.md) that takes five nodes, so all four deferred.

**Fix.** The notice's id names the nodes that the bar missed, by a salted byte for each, and only those compare rosters. A member that saved the bar can lose it only by a reboot, which has its own check.

**Not chosen.** Renewal proves nothing about the roster, so it cannot end the check. A bar that counted the unchecked node as missed would fail with only three nodes down.

**The rest.** In 0.7.0 an attach still waited if all four members in reach must compare rosters, and one is such a node: say, the three that missed the bar and the renewed one, which never reached them. A fifth node ended the wait.
Now that node adds the words that the caller carries to the pulls that it has made since its start. If together they would end its check, it speaks of those servers as a node that has checked, and the caller's next relay frees all four.
That is the check of `barproof.pml`, which has one server, and so cannot tell a word from a pull.

**Cost.** The form of the id changed. About one member in 85 is named by chance, and then compares rosters as before.

**Tests.** `RenewedMemberTest`.
