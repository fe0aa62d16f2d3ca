# One full member stopped the growth of all its volumes

**Found by** a model that tested [full nodes](../limits.md).

**How it showed.** One node was short of room, and others had plenty. Writes that would grow any of its volumes were refused as `full`, until the node had room or was drained. Failovers went on.

**Cause.** A caller that hears of one full member proposes no growth, so that the member does not fall behind. Repair avoided a full node for new seats, but did not move those that it had.

**Fix.** A node that is still full after 30 s moves its seats in whole cells to other nodes (`Shedding`). It first asks each newcomer how far it is from its warning, and a pass sends at most an eighth of that. So a cluster that is short of room everywhere moves nothing.

**What else had to change.** A former member keeps its row for 10 minutes, and took the seat back as it cost no room. A move also swapped the stand-in for the next best node, however little room that had.

**Cost.** As with a drain, a cell may get a worse shape. A node of 0.5.0 neither sheds seats nor is sent any.

**Left.** Growth is refused until the seats have moved. A node that is merely too small for its share gets seats back once its old rows have gone, and then fills and sheds again.
If another program fills a disk to the last byte, that node casts no votes, and repair replaces it as for any disk fault.

**Test.** `FullNodesTest.aVolumeGrowsThoughOneMemberIsFullWhileOtherNodesHaveRoom`, and the three tests after it.
Of those, `aNodeThatIsTooSmallForItsShareDoesNotFillAgain` is an expected failure: the node sheds all but 3 seats, and is full again with 37.
