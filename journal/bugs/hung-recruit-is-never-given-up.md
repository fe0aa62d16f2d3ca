# A server whose disk hung kept other volumes on one copy

**Found by** a tester, which was a model, with `testing/faults/pairs/hung-recruit-is-never-given-up.sh`.

**How it showed.** A primary waited for ever for a recruit whose file system was frozen, and a new volume that named it never opened.

**Cause.** The recruit went on answering beats while its save hung.

**Fix.** An agent probes its disk, and answers no beat once a probe has taken 10 s. A limit on the wait for a port was not added, since making a large image may take minutes.

**Test.** `EvidenceTest.recruitWhoseDiskFailsIsGivenUp`, and the script.

**Cost.** A disk that has just begun to hang still holds a volume up for about 11 s.
