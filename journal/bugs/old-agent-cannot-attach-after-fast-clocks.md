# An agent of 0.5.0 cannot re-mirror a volume that took keys from the future

**Found by** a model that tested the upgrade. It is open, and a fix in 0.6.0 caused it.

**How it shows.** A volume took 100 keyed writes while all clocks were a day fast. Once the nodes are upgraded, each attach through an agent of 0.5.0 ends as `forgotten`, until that day has come. Promotes work, and so does an agent of 0.6.0.

**Cause.** 0.5.0 judges by a key's age whether it was applied, which could apply a `put` twice. New members deny old callers the figure that this needs.

**Why the figure cannot just come back.** The old agent's question holds only a cell and a key's id, and is the same for a `put` and an `attach`. With the figure a paused agent applies a `put` twice, and without it the attach waits.

**An attempt to refute this** showed that a fix is not proven impossible. A second model read both releases, and built nothing. It found three ways that the argument leaves out.

| a member could | what is still wrong |
| --- | --- |
| Give the figure only after its own poll of the time shows the horizon in the future | Other volumes are safe, but a paused agent can apply a `put` twice in this one |
| Report a lower horizon: the time at which it last lost a receipt. The old agent compares that with the key's stamp and reads no clock, so a pause does no harm | The keys from the future are above it. The retry of one, from an agent whose clock is still fast or once its time has come, is applied twice |
| Do that, and first have a majority refuse votes for anything but an attach under that id. The request for a vote does name the action | No wrong answer was found on paper. But it needs a new durable veto, and a refused `put` that a minority voted for must not block the cell |

The first two trade a wait for a wrong answer. The third changes consensus only for old programs.

**A failed fix.** The third was built as a trial, with the veto in memory, and run on 7 real nodes with an agent of 0.5.0. Members gave the figure for a horizon in the future, and vetoed any transaction under an id that the old question had named.
The attach was granted at its first try. But a `put` was now proposed again and again for 10 s, as 0.5.0 blames a veto only on a change of the record. A promote that was sent beside it ended as `forgotten`.
By reading, 0.5.0 also overrides a veto once a member has voted for the value and no quorum avoids it. So the veto costs failovers, and would not always stop a second `put`. It was dropped.

**What helps.** Upgrade that agent.

**Test.** None in the build, as it needs the released program.
