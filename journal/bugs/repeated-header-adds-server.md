# A repeated header row was added as a server

**Found by** a model that tested the operator's tools.

**How it showed.** Two lists were joined with `cat`. `add-servers` exited with 0, and added the server "server" in the zone "zone".

**Cause.** The reader of CSV files handed on any row after the first.

**Fix.** It refuses a row that repeats the header, and names its line. That holds for every file with two columns or more.

**Test.** The row `server,zone,rack` in `FormatsTest`.
