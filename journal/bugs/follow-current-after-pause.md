# After a pause, `follow` said `current` while a volume was missing

**Found by** a model that tested the fixes of clients and streams.

**How it showed.** A server's machine was paused for a minute. Its stream then said `current` for up to 10 s without a volume that was a minute old.

**Cause.** The feeds age by timer ticks, so a pause of any length was one tick. The heartbeat repeated the last standing.

**Fix.** A gap of over 10 s between two judgements is trouble like any other: the stream is behind until new answers have come. A heartbeat has the stream judged first.

**Cost.** Each followed volume is read once after such a pause.

**Tests.** `FollowTest.isBehindAfterAPauseUntilItHasAskedAgain`, and the script `record/follow-current-after-pause`.
