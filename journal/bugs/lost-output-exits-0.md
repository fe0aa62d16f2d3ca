# Commands exited with 0 when their output was lost

**Found by** a model that tested the operator's tools.

**How it showed.** On a full disk, `list` wrote 205 of 600 rows and `token` an empty file. Both exited with 0.

**Cause.** `PrintWriter` keeps its errors to itself, and nobody asked.

**Fix.** A command that would exit with 0 or 1 exits with 70 if its output failed. `watch` does not, since its reader's leaving is how it ends.

**Cost.** A list that is piped into `head` can now exit with 70.

**Test.** `LostOutputTest`.
