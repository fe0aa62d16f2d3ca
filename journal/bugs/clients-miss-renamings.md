# Agents and Java clients do not learn of a renamed zone

**Found by** a model that read who uses labels.

**Cause.** A renaming is a setting, and a client copies only the list of nodes. So it sees the labels that each node was started with.

**Harm.** A client whose zone matches no node loses its preference for near nodes. One whose zone matches only some also asks the catalog beside a promote in a cell that has none of those. No answer depends on it.

**Why it is open.** The settings hold up to 50,000 addresses, which is too much for every client. Nodes could list themselves under the new name, but each agent that still has the old one would then lose its zone at once.

**Test.** `RenamingTest.aClientKnowsTheNewNames` is an expected failure.
