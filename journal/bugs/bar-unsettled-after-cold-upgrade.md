# A bar just after a cold upgrade ended as unknown

**Found by** a model that ran the cold upgrade from 0.5.0 at `20f7e8ca`, on a busy machine. It is open, and no fix has been tried.

**How it shows.** The check bars a server as soon as the protocol level has risen, while clients call. `bar` handed the volumes over, but exited with 4: "some volumes did not answer, or kept changing". That answer is safe, but the check stops there, so its history was not judged.

**Cause.** Not known.

**Test.** `testing/interop/upgrade OLD cold`, which CI does not run. It has no expected failure.
