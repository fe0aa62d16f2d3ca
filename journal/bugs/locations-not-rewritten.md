# A deleted locations file was not written again

**Found by** a model that tested the [fix to saving locations](locations-not-saved.md), which had brought the bug.

**How it showed.** The file stayed absent through refreshes and `close`.

**Cause.** The client compared its routes with what it had last written, and not with the file.

**Fix.** It reads the file.

**Cost.** One read a second while the client is busy.

**Test.** The last part of `ClientAndNodesTest.theLocationsAreSavedAfterAFailureAfterAChangeAndAtClose`.
