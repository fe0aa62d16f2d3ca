# A plan that a full disk cut short restored a part

**Found by** a model that tested the operator's tools.

**How it showed.** `restore --plan` failed on a full disk. The next run advised to use the file that was there. That restored 176 of 400 volumes, and exited 0.

**Cause.** The plan was written straight to its final name.

**Fix.** It is written beside it, synced, and renamed, as a backup is. `restore` also counts the volumes that a plan leaves out.

**Cost.** A plan now has mode 0600.

**Test.** `PlanTest`.
