# The samples showed data that a failover took back

**Found by** a model that tested [the fix of torn blocks](sample-confirms-torn-block-after-restart.md), which had caused it.

**How it showed.** Host and servers were killed during a write, and restarted. The host read the new data, and after a failover the old.

**Cause.** That fix wrote a block's data and then its version. A kill between the two left new data under the old version, which the secondary confirmed without writing.

**Fix.** A block is one write again, which a kill does not split. Torn blocks are mended by comparing the data.

**Cost.** None.

**Test.** `test_a_kill_after_any_write_leaves_no_data_that_a_failover_takes_back`. The Java sample's single write has no test.
