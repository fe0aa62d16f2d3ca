# Two sample servers blocked each other

**Found by** a model that tested the sample storage servers, on real processes.

**How it showed.** Two Java servers were each primary of 8 busy volumes, and mirrored to each other. They served 720 requests in 15 s, and the longest took 4.6 s. With all primaries on one, they served 41,402.

**Cause.** Four threads served both hosts and peers, and a host's request holds its thread until the mirror answers. Once all eight waited, nobody read a peer's block until the timeout.

**Fix.** Hosts' reads and writes go to a bounded queue with threads of its own.
The Python sample has one volume to a process, so no two of a healthy pair wait for each other.

**Cost.** Four more threads, and one hand-over for each request.

**Test.** `RequestsTest`.
