# An agent of 0.5.0 cannot re-mirror a volume that took keys from the future

**Found by** a model that tested the upgrade. It is open, and a fix in 0.6.0 caused it.

**How it shows.** A volume took 100 keyed writes while all clocks were a day fast. Once the nodes are upgraded, each attach through an agent of 0.5.0 ends as `forgotten`, until that day has come. Promotes work, and so does an agent of 0.6.0.

**Cause.** 0.5.0 judges by a key's age whether it was applied, which could apply a `put` twice. New members deny old callers the figure that this needs.

**Why members cannot fix it.** The old agent's question holds only a cell and a key's id, and is the same for a `put` and an `attach`. With the figure a paused agent applies a `put` twice, and without it the attach waits. No second model has tried to refute this.

**What helps.** Upgrade that agent.

**Test.** None in the build, as it needs the released program.
