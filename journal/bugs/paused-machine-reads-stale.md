# A paused virtual machine gave stale reads

**Found by** a model that read the manual beside the promises.

**How it showed.** A primary whose clocks all stood still was deposed, and still trusted its lease for up to 1.8 s after it woke. No real machine was paused. A gate whose lease never ends stands in for one in `drivers/check`.

**Cause.** A lease rests on a clock.

**Fix.** The gate passes a read to the driver at once, and sends the mirror a beat. It holds the answer until the echo of a beat from after the read has come. One such call is under way for each volume, and serves all the reads that came before it.
Beats have a serial for that. A mirror of 0.7.0 echoes only their time, so beside it a read waits up to a millisecond more.

**Cost.** With all processes on 5 cores of a busy machine, in one run of `qemu-img bench` each, a single read of 4 KiB rose from 0.43 to 1.05 ms. Sixteen at once fell from 19,500 to 7,500 a second, and reads of 1 MiB from 936 to 711 MiB/s.
A lost beat holds reads for up to 70 ms. Reads now wait from the moment that the mirror falls silent, as writes always did.

That also blunted `conform`'s fault `primary-reaches-only-hosts`. Its hosts read before each write, so they stopped at the read, and a driver that went on alone was often missed. The fault now resets the blocks' connection first, and drops the notes 0.5 s later.

**Tests.** `GateTest.readIsAnsweredOnlyOnceTheMirrorHasAnsweredALaterCall`, `CopyTest.primaryThatWasPausedWithItsClockConfirmsNoRead` and `readIsConfirmedOnlyByAnEchoToALaterBeat`, `gate.pml` with `PAUSES`, and `drivers/check`.
