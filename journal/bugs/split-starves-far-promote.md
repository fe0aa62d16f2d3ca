# A busy primary starves a far secondary's promote in a partial cut

**Found by** a model that checked a record of requests. **Open.** The script `record/split-starves-far-promote` is expected to fail.
