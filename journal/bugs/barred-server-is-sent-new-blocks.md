# A barred server that returns within a minute is sent new blocks

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** A secondary was stopped cleanly, barred, and started again. Its image got a write from after the bar, and only the attach failed.

**Cause.** By reading: `Copy` offers to resume with its former secondary without asking the roster.

**Open.** No fix has been tried. Every offer could check for a bar or cordon, for as long as it stands.

**Test.** The script `pairs/barred-server-is-sent-new-blocks` exits with 1.
