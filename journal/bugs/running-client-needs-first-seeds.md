# A running client could not create or bar once its first seeds were gone

**Found by** a model that tested the Java client.

**How it showed.** A client stayed open while the first nodes were drained and removed. It went on reading, but `create` failed and `bar` was unknown, on a healthy cluster.

**Cause.** Those calls fetch a roster of their own, and asked only the seeds as they were at `open`, and the nodes of their last fetch.

**Fix.** They also ask the nodes of the client's list, which is kept fresh, once the seeds are gone or silent. A change of the roster, and the search for a new server, now pass over seeds that were removed. Twelve of those would each have cost a timeout.

**A fix that failed.** Asking those nodes first. Just after a founding they may not have the catalog yet, and a creation then failed.

**Test.** `LongLivedCallerTest.barsThoughAllItsSeedsAreRemoved`.
