# `restore` brought a removed server back

**Found by** a model that tested access and credentials.

**How it showed.** A server was barred and removed. A later `restore` of one unrelated volume added it again, unbarred, and it was granted a promote.

**Cause.** The command added every server that the roster had no site for, which is true of a removed one too.

**Fix.** It adds only servers that the roster has never heard of, and names those that it left out. Volumes come back without removed servers, as without barred ones.

**Cost.** None.

**Test.** `RecoveryTest.oldListsOfServersLetNoServerBackIn`.
