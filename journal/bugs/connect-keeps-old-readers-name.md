# `connect` went on asking under its former credential's name

**Found by** a tester, which was a model, with `testing/faults/lifecycle/connect-keeps-old-readers-name.sh`.

**How it showed.** The credential's file was replaced by another reader's, and the first was revoked. New connections got no answer.

**Cause.** The name was fixed at the start. A first fix read it from the client at each try, and failed: that field also held the file of the start.

**Fix.** The name comes from the credential that the socket seals with now.

**Test.** `HostRelayTest.replacedCredentialIsAskedUnderItsOwnName`. The script now names both readers in `writers`.

**Cost.** The first connection after a change waits for one look-up.
