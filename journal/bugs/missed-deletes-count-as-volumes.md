# A node that was off for over 10 minutes counts deleted volumes

**Found by** a model that tested the core on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** 700 volumes were deleted while a node was off for 11 minutes. `status` then showed 125 volumes with one copy where there was none, and the metrics 199 cells for 74.

**Cause.** By reading: the other members had dropped those rows, so catching up brought the node no news. Only the scrub finds them, hours later.

**Open.** No fix has been tried. A row could be doubted when a partner that should have a seat has no row.

**Test.** The script `catalog/missed-deletes-count-as-volumes` exits with 1.
