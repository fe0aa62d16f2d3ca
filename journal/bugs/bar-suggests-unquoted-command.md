# Suggested commands left names unquoted

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** For a server named `east;touch ran`, the command that `bar` suggested listed nothing and ran `touch`.

**Cause.** The name was appended as it was.

**Fix.** Every name in a suggested command goes through `Words.quoted`. A search of all messages found three more: the refusal of `remove-server`, the `what-if` that a halted rollout suggests, and the `--after` of `list`. An option's value that starts with a dash follows an equals sign.

**Cost.** None.

**Test.** `BarTest.theCommandThatItSuggestsQuotesTheName`, and the script `guards/bar-suggests-unquoted-command`.
