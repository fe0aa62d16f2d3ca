# `restore` skipped rows of its plan, and exited 0

**Found by** a model that tested the operator's tools.

**How it showed.** A spreadsheet turned the name `0042` into `42`. The volume was not restored, and nothing said so. The same happened to a
name that ends in an ideographic space, in a plan that nobody had touched.

**Cause.** The command walked the backup and looked each name up in the plan, but never the other way. The writer of CSV quoted only for
ASCII spaces, while the reader strips all.

**Fix.** `restore` and `recover` refuse a row that matches no volume, with its line, before they change anything. They check the servers then too.
`restore` says how many volumes the plan leaves out. The writer quotes for any space. A plan's names may hold invisible spaces, since each must match a real one.

**Cost.** A plan with a stray row or an unknown server used to restore the rest. It now exits 2.

**Test.** `RecoveryTest.everyRowOfAPlanIsAccountedFor`.
