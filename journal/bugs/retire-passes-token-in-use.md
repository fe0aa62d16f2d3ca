# `keys retire` succeeded while a token of the old key was in use

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** Two processes of one server called one node, and only one had the new token. The key was retired, and the other's promote got 401.

**Cause.** A node kept one use for each holder, so each call with the new token erased the old one's.

**Fix.** A node keeps the last use for each holder and key. An old token that was used again after a newer one must be quiet for `--token-quiet`, like any other. One that was not must still be quiet for `--quiet`: without that, `--wait` would pass in the moment after the new token's first call. A refused credential also no longer hides a quiet one of its server.

**Cost.** `retire` waits a minute after a holder has changed tokens, and a day if its processes changed one by one. `--token-quiet` shortens that.

**Test.** `AccessTest.aTokenOfTheOldKeyIsNotHiddenByANewerOneOfItsHolder`, and the script `guards/retire-passes-token-in-use`.
