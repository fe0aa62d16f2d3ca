# A busy primary starves a credential's write in a partial cut

**Found by** a model that checked a record of requests. **Open.** The script `record/split-starves-secondarys-write` is expected to fail.
