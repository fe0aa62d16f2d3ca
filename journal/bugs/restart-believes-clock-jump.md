# A restarted node believed a jump of the clocks at once

**Found by** a model that tested the clients' access.

**How it showed.** All clocks jumped 100 days ahead, and four nodes were restarted in turn. A 90-day credential was refused as expired within the minute, and not after an hour.

**Cause.** A node cannot tell a jump from its own time off, so `ExpiryClock` took the first time that it was told.

**Fix.** After a start, `SharedDoubt` asks seven nodes whether they doubt a jump. If most of those that answer do, the node takes over their time and what is left of their hour. It never goes below the time that it had saved.
One node's word is not enough, as a machine that was suspended sees a false jump.

A node also saves its own doubt, so nodes that restart together keep it. Their time off counts toward the hour.

**What is left.** A jump while most nodes are off counts at once. They see just what they would after that long without power.

**Cost.** Seven requests at a start, and a small write every 10 s during a doubt.

**Test.** `SharedDoubtTest`.
