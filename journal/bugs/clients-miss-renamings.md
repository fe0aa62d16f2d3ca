# Agents and Java clients did not learn of a renamed zone

**Found by** a model that read who uses labels.

**How it showed.** A client whose zone matched no node lost its preference for near nodes. One whose zone matched only some also asked the catalog beside a promote in a cell that had none of those.
By reading, a `follow` in a cluster of over 64 nodes chose the wrong nodes to announce its volumes, since a node names the server's rack by its new name.

**Cause.** A renaming is a setting, and a client copies only the list of nodes. So it saw the labels that each node was started with.

**Fix.** A node adds the renamings to its answer when a client compares lists. That answer has a place for entries already, which callers of 0.7.0 ignore beside an offer, so no message is new. The client reads the nodes' labels and its own through them.

| other option | why not |
| --- | --- |
| Clients copy the settings | Those hold up to 50,000 addresses |
| Nodes list themselves under the new name | Each agent that still has the old one would lose its zone at once |

**Cost.** About 70 bytes for each renaming in each client's refresh, which comes every 30 s. Only as many are sent as fit 14 KiB, so that they never hold up news of addresses.

**Test.** `RenamingTest.aClientKnowsTheNewNames` and `aRunningClientFindsItsZoneUnderEitherName`.
