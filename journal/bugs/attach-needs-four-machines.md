# An attach hung if the members in reach shared three machines

**Found by** a model that tested the fixes to bars. It came with [one of them](silent-node-blocks-bar.md), and was never released.

**How it showed.** A rack with four members on three machines was cut off. The promote was granted, and each attach ended as unknown until the heal.

**Cause.** A member that may have missed a bar asked for the word of four machines, which a quorum need not span.

**Fix.** [Everyone counts nodes](eighth-machine-lets-barred-server-in.md), so any quorum is enough.

**Cost.** As there.

**Test.** As there. Only the script on real nodes stages this hang.
