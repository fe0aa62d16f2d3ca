package dev.tidepool.consensus;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;

/** The requests that a member serves. */
public final class Consensus {
    public static final Method<Prepare, AcceptorState> PREPARE =
            new Method<>(1, "query", Prepare::read, AcceptorState::read).openTo(Role.READER);
    public static final Method<Accept, AcceptorState> ACCEPT =
            new Method<>(2, "accept", Accept::read, AcceptorState::read).openTo(Role.READER);
    public static final Method<Decision, Nothing> DECIDE =
            new Method<>(3, "decide", Decision::read, Nothing::read).openTo(Role.READER);
    public static final Method<Offer, Offer.Granted> OFFER = new Method<>(4, "offer", Offer::read, Offer.Granted::read);
    public static final Method<Install, Install.Report> INSTALL =
            new Method<>(5, "install", Install::read, Install.Report::read);

    public static final Method<Attestation.Request, Attestation> ATTEST =
            new Method<>(111, "attest", Attestation.Request::read, Attestation::read).openTo(Role.READER);
    public static final Method<Attestation, Nothing> RELAY =
            new Method<>(112, "relay", Attestation::read, Nothing::read).openTo(Role.READER);

    public static final Method<TakeoverClaim.Question, TakeoverClaim> CLAIM =
            new Method<>(118, "claim", TakeoverClaim.Question::read, TakeoverClaim::read).openTo(Role.SERVER);

    private Consensus() {}
}
