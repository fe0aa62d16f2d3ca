# After a primary's agent was paused, a host hangs for good

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** The only copy's agent was paused for 15 s while a host connected. The host still waited 70 s later.

**Cause.** By reading: `connect` sends one question and reads one answer in each turn. The resumed agent answers all the queued questions, and from then on each answer is too old when it is read.

**Open.** No fix has been tried. Each turn could read until the socket is empty.

**Test.** The script `pairs/connect-reads-only-old-answers` exits with 1.
