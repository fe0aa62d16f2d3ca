# A long name that is not ASCII got no credential

**Found by** a model that tested access and bars.

**How it showed.** For a server named by 28 Chinese characters, `credential issue --all` exited with 70 after writing some of the files.

**Cause.** The file's name takes three characters for each such byte, which passed the file system's 255.

**Fix.** A name that would not fit is cut, and ends in `~` and its hash. All others keep their file names. `--json` maps names to files.

**Cost.** None.

**Test.** `CredentialsTest.serverRenewsWithoutARestartAndEachRefusalShows`.
