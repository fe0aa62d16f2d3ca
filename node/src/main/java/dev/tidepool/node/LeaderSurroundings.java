package dev.tidepool.node;

import dev.tidepool.access.Access;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.env.Signer;
import dev.tidepool.health.Health;
import dev.tidepool.leader.Leader;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;

/** What the control plane tells the leader. It never waits for any of it. */
record LeaderSurroundings(Contacts contacts, RosterView roster, Health health, Access access)
        implements Leader.Surroundings {
    @Override
    public boolean isSilent(int node) {
        return health.diagnosis(node).silent();
    }

    @Override
    public boolean anchorsCells() {
        return roster.protocol() >= Protocol.V7;
    }

    @Override
    public Signer signer() {
        return access;
    }

    @Override
    public long nowSeconds() {
        return access.nowSeconds();
    }
}
