# A server can fill a node's memory with names

**Found by** a model that read the methods which 0.6.0 opens to credentials.

**How it showed.** In a simulated cluster, a server with no volume asked seven nodes about 50 names of 400 KB, and brought each the others' signed words. The node that we looked at kept all 50. It was not run on real processes.

**Cause.** `RelayedBars` keeps up to 4,096 names, and `BarWord.Question` limited their number but not their length. By arithmetic that allowed 2 GB on each node.

**Fix.** A question with a name that is too long for a server is malformed. That leaves half a megabyte.

**Cost.** None.

**Test.** `RogueCallerTest.aNameThatIsTooLongForAServerGetsNoWordOnBars`.
