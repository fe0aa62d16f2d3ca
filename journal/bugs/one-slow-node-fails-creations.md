# One node with a slow disk made creations fail

**Found by** a model that tested slow and full nodes.

**How it showed.** One of ten nodes had syncs of 700 ms. Six of seven `create` commands exited with 3.

**Cause.** The node granted its seat in time, but missed the install. After each failed try the creator forgot which nodes had been silent, and chose the same one.

**Fix.** It forgets that only if seven or more were silent, which may have been its own cut, or if too few others are left.

**Cost.** A node that was silent for a moment is avoided for the full 30 s.

**Test.** `SlowMemberTest.creationsGoOnBesideANodeWithSlowSyncs`.
