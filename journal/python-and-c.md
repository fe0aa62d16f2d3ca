# Libraries for Python and C

Control planes are often Python and storage servers C. Both could call the agent with any HTTP client, but each had to work out anew when a write may be sent again, and when a refusal hides an earlier grant.

| option | verdict |
| --- | --- |
| Clients generated from the OpenAPI or protobuf file | Users can do that already, and get none of the rules for retries |
| The nodes' own protocol in each language | It would spare the agent, but repeat the transport's encryption, the routing and the catalog twice |
| **Thin libraries over the HTTP API** | Chosen. About 550 lines of Python with no dependency, and 600 of C on libcurl and Jansson |

C has only what a storage server needs to fail over. It calls no node, since a promote through a node can fail while the server reaches a quorum.
In C the good outcome is not 0, against custom: a reply that was zeroed and never filled must not read as a grant.

`clients/check` installs both as a user would, and runs them against real nodes and an agent, through a relay that loses answers and breaks streams. C runs under the address and undefined-behaviour sanitizers. Neither has been timed, or run in a soak.

The agent is still a JVM beside each server. Its memory and its time to start are as they were.
