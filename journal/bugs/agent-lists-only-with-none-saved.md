# An agent with only some locations saved never listed the rest

**Found by** a model that tested the samples and the agent.

**How it showed.** Its first listing met a cut, and it was restarted before the next. It never held the other volumes, whose failovers then needed the catalog.

**Cause.** Any saved location was taken as proof that a listing had ended.

**Fix.** The file `listed` in the data folder says so now. It is written once the listing is whole and all its locations are saved, and removed if a start finds none.

**Cost.** One listing for each agent at its upgrade, for which every node searches its rows.

**Test.** `AgentTest.withOnlySomeSavedItListsTheRestOnce`.

`BlockingCallsTest` now lets `ListingMark` use files. A second model checked that the event loop does not call it.
