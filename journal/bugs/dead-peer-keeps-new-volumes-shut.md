# New volumes did not open while old ones had all the turns to copy

**Found by** a tester, which was a model, with `testing/faults/pairs/dead-peer-keeps-new-volumes-shut.sh`.

**How it showed.** Two servers shared twelve volumes, and one died. A new volume on both did not open in 60 s.

**Cause.** A new volume serves only once its second copy is made, or has failed. It needed one of 8 turns to try. Old volumes offered themselves to the dead peer, and took each turn again at once. Eight long copyings would have done the same.

**Fix.** New volumes have 8 turns of their own. Each gives its turn up for good when it opens. Opening with no turn would have started any number of copyings, and opening on one copy would have put the first writes at risk.

**Cost.** A primary can make 16 copies at a time.

**Test.** The script.
