# An attach took effect after its repeat was refused

**Found by** a model that tested the operator's tools.

**How it showed.** Three members voted for an attach, and its secondary was then removed. The repeat was refused as `no_such_server`. A later read finished the first try, and dropped the real secondary.

**Cause.** That refusal came from a read, which closes no slot.

**Fix.** The attach now goes to its cell like any other, marked to be proposed as a refusal. The slot either finishes the earlier try or ends it.

**Cost.** The refusal takes a write. An attach whose server or epoch is not current is now `condition_failed`, even if its secondary is unknown too.

**Test.** `AttachGuardTest.aRefusalSettlesAnEarlierTryThatSomeMembersVotedFor`.
