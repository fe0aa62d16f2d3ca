# A silent catalog passed for a distant one

**Status:** fixed. `LastChanceTest` fails without the fix.

`ReplayTest.failoversNeedNoRosterCatalogOrDiscovery` failed in one run of three. A read with a timeout of 10 s waited 7 s for the catalog, and then did not end in the other 3.

The first guess was the growing pauses between look-ups. But those are for a cell that is lost, and this read had no route yet.
A look-up timed its first reply from its own start, and gave that to the caller as its round trip. So the caller took the nodes for 7 s away, and would have doubted its leader after 14 s.
The read failed if its anchor was the node that the test cuts off. The estimate also stayed for later calls, promotes included. We found this by reading, and a simulated run then failed in the same way.

| change | what it cures |
| --- | --- |
| A look-up times a reply from when it asked that node | An outage is no longer a distance |
| No pause of a caller, between tries, pings or look-ups, takes over three quarters of the time that is left, down to 100 ms. A leader that says it is at work, or has a queue, gets no such try: a cell with no quorum and a flooded node were asked too much | Any other wrong estimate. And a cut that heals 400 ms before the deadline, which the back-off used to sleep through |
