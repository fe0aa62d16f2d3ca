# A keyed creation's answer changed between bad input and a grant

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** A `create` that named a barred or unknown server got a 400. After `unbar` or `add-servers`, the same key made the volume. And the retry of a granted one got a 400, once the volume was deleted and its server barred. By reading, `exists` and the 400 could also turn into each other.

**Cause.** That 400 depends on the roster, and left nothing behind for a free name. It was also given where the tombstone could not rule out a grant.

**Fix.** Input that no roster allows is refused at once. Otherwise a taken name's cell gets a receipt that differs from that of `exists`.
For a free name the node fences a name made from the key, and then the volume's name, which defeats every claim under way. If either fails, the answer is `unknown`.
A creation whose key is under its name's horizon looks at the key's own fence before it makes a cell.

**A wrong guess.** A fence on the volume's name alone stops no creation of an unused name. Had it done so, a `create` after any 404 for that name would be `forgotten` over a few milliseconds of clock skew.

**Cost.** That 400 takes two writes to the catalog, and can wait half a second for each. A creation can take one more look-up. Fences are [merged](other-404s-stop-keyed-create.md), so a key that is older than another's 400 can be `forgotten` though it was never tried. A node of 0.5.0 does not look at the key's fence.

**Test.** In `KeyedRequestsTest`, from `norIsItBadInputOnceItsVolumeIsDeleted` to `norIsATryThatWasUnderWay`.
