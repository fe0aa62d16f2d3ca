# `authority` reset the owner and mode of its secret

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** A file that the nodes' group could read had mode 600 afterwards. `credential issue` did the same to a credential that was already there.

**Cause.** Both wrote a new private file in place of the old one.

**Fix.** Both keep the file's owner, group and mode, as `keys add` does.

**Cost.** A user who may not keep the owner gets an error, and the old file stays.

**Test.** `CredentialsTest.aSecretThatIsWrittenAgainKeepsItsMode`, and the script `guards/authority-locks-nodes-out`.
