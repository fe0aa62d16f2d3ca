package dev.tidepool.access;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.CredentialCheck;
import dev.tidepool.rpc.Denial;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Judges the credentials that one node is shown. Whoever runs the node supplies the time of day and a signer. */
public final class Access implements CredentialCheck, Signer {
    /** Idle clients ask only a random node now and then, so a few nodes of the cluster remember each. */
    private static final long EXPIRY_KEPT_NS = 300 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Roster roster;
    private final RosterView view;
    private final Revocations revocations;
    private final RefusalLog refusals;
    private volatile boolean diskForgotNothing;
    private ExpiryTime time = () -> 0;
    private @Nullable Signer signer;
    private long soonestExpiry = Long.MAX_VALUE;
    private long soonestSeenNs;

    public Access(Scheduler scheduler, Roster roster) {
        this.roster = roster;
        this.scheduler = scheduler;
        this.view = roster.view();
        this.revocations = new Revocations(view);
        this.refusals = new RefusalLog(scheduler);
    }

    /** To be called at the start, and whenever the trust in the node's disk changes. */
    public void judgeDisk() {
        diskForgotNothing = !roster.mayHaveForgotten();
    }

    /** Call this before the first request. */
    public void use(ExpiryTime clock, Signer nodesSigner) {
        time = clock;
        signer = nodesSigner;
    }

    public long nowSeconds() {
        return time.nowSeconds();
    }

    /** Any thread may ask. */
    public boolean hasPassed(long expirySeconds) {
        return time.hasPassed(expirySeconds);
    }

    /** The expiry for a credential that is renewed now: a whole minute that has not passed, as claims hold minutes. */
    public long expiryAfter(long lifeSeconds) {
        long expiry = nowSeconds() + lifeSeconds;
        do {
            expiry = (time.firstToCome(expiry) + 59) / 60 * 60;
        } while (hasPassed(expiry));
        return expiry;
    }

    public RefusalLog refusals() {
        return refusals;
    }

    /** Of the good credentials that were lately used here, in seconds since 1970; null if there were none. */
    public @Nullable Long soonestExpiry() {
        if (scheduler.nowNs() - soonestSeenNs > EXPIRY_KEPT_NS) {
            soonestExpiry = Long.MAX_VALUE;
        }
        return soonestExpiry == Long.MAX_VALUE ? null : soonestExpiry;
    }

    @Override
    public @Nullable Denial objectionTo(Claims claims) {
        if (isRevoked(claims.holder(), claims.role() == Role.SERVER, claims.generation())) {
            return Denial.REVOKED;
        }
        long expiry = claims.expirySeconds();
        if (hasPassed(expiry)) {
            return Denial.EXPIRED;
        }
        if (!roster.ready()) {
            return Denial.UNPROVEN; // The part that it lacks may hold a revocation.
        }
        if (expiry <= soonestExpiry) {
            soonestExpiry = expiry;
            soonestSeenNs = scheduler.nowNs();
        }
        return null;
    }

    /**
     * Why a token is not good here, or null. Any thread may ask. A node that has been away may have missed a
     * revocation, so it must first catch up.
     */
    public @Nullable Denial objectionToToken(String holder, long generation) {
        String name = RosterView.nameIn(holder);
        if (isRevoked(Names.hash(name), name.equals(holder), generation)) {
            return Denial.REVOKED;
        }
        return roster.gossip().caughtUp() ? null : Denial.UNPROVEN;
    }

    /** Such as the revocation of a monitor. An empty or old disk lacks it until another node is heard. Any thread may ask. */
    public boolean knowsWhatAllHaveSaved() {
        return diskForgotNothing || roster.gossip().caughtUp();
    }

    /**
     * A removal raises the generation, so a later one was issued after it, and its server may be back without this node's
     * knowing. Only generation 0 goes by the removal, as the two entries may arrive apart.
     */
    private boolean isRevoked(long holder, boolean mayBeServer, long generation) {
        return revocations.covers(holder, generation)
                || (mayBeServer
                        ? generation == 0 && view.removed(holder)
                        : revocations.covers(RosterView.labelHash(holder), generation));
    }

    @Override
    public void denied(Claims claims, Denial why) {
        refusals.add(why, 1, () -> describe(claims));
    }

    /** Names a client so that an operator can find it. */
    public String nameOf(@Nullable Claims claims, @Nullable String host) {
        String server = claims != null && claims.role() == Role.SERVER ? view.serverWithHash(claims.holder()) : null;
        String unnamed = claims == null
                ? "a program with the cluster file"
                : "a " + claims.role().label();
        return (server == null ? unnamed : "server " + server) + (host == null ? "" : " at " + host);
    }

    /** The roster has no names of readers. */
    public String describe(Claims claims) {
        String server = claims.role() == Role.SERVER ? view.serverWithHash(claims.holder()) : null;
        return server != null
                ? "the credential of server " + server
                : "a " + claims.role().label() + "'s credential";
    }

    @Override
    public Bytes sign(byte[] message) {
        return signer == null ? Bytes.EMPTY : signer.sign(message);
    }

    @Override
    public boolean verifies(byte[] message, Bytes signature) {
        return signer != null && signer.verifies(message, signature);
    }
}
