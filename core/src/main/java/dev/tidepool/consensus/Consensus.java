package dev.tidepool.consensus;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;

/** The requests that a member serves. */
public final class Consensus {
    public static final Method<Prepare, AcceptorState> PREPARE =
            new Method<>(1, "query", Prepare::read, AcceptorState::read);
    public static final Method<Accept, AcceptorState> ACCEPT =
            new Method<>(2, "accept", Accept::read, AcceptorState::read);
    public static final Method<Decision, Nothing> DECIDE = new Method<>(3, "decide", Decision::read, Nothing::read);
    public static final Method<Offer, Offer.Granted> OFFER = new Method<>(4, "offer", Offer::read, Offer.Granted::read);
    public static final Method<Install, Install.Report> INSTALL =
            new Method<>(5, "install", Install::read, Install.Report::read);

    private Consensus() {}
}
