package dev.tidepool.roster;

import dev.tidepool.gossip.Ledger;

/** Makes rosters for tests that need no nodes. */
public final class Rosters {
    private Rosters() {}

    public static RosterView after(RosterChange... changes) {
        var view = new RosterView(new Ledger(Kind.GROUPS));
        for (RosterChange change : changes) {
            view.ledger.merge(change.entries(view));
        }
        return view;
    }
}
