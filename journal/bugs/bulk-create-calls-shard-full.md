# `create --csv` refused names for which a shard had room

**Found by** a model that tested the catalog.

**How it showed.** Of 1,900 names for a shard with room for about 1,600, only 1,280 were created. A second run created none.

**Cause.** A shard takes all of a write or none. A write of up to 640 claims that found no room was withdrawn as a whole.

**Fix.** Such claims are sent again in halves, and only what is left when a single one finds no room is withdrawn. The cells are not made again, since a refused claim stays valid. `restore` and `createAll` share that code.

**Cost.** A batch for a full shard takes up to ten more writes.

**Tests.** `FullShardTest.aBatchThatIsTooLargeStillTakesTheRoomThatIsLeft`, and the script `catalog/bulk-create-calls-shard-full`.
`CreationTest.aFullShardSaysSoAndStillDeletes` had expected the first name of such a batch to fail, and now looks at the first that does.
