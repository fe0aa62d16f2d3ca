# `claims` called a truncated image complete

**Found by** a reviewer, which was a model.

**How it showed.** An image that was cut to 4 KiB or more still counted as a complete copy, so a restore could choose it.

**Cause.** `claims` asks no driver, and knew no size.

**Fix.** The state holds the size, and a file named `blocks.raw` must have it. A driver with another format is judged by its agent at the start, and the other copy then takes the volume. A state of 0.7.0 gets its size at the next epoch.

**Test.** `FormsTest.rawImageOfAnotherSizeHoldsNoBlocks`.

**Cost.** Drivers may give that name only to a raw image.
