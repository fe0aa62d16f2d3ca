package dev.tidepool.consensus;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;

/** The requests that a member serves to nodes and to operators' tools. */
public final class Consensus {
    public static final Method<Prepare, AcceptorState> PREPARE =
            new Method<>(MethodCode.QUERY, Prepare::read, AcceptorState::read);
    public static final Method<Accept, AcceptorState> ACCEPT =
            new Method<>(MethodCode.ACCEPT, Accept::readWithProof, AcceptorState::read);
    public static final Method<Decision, Nothing> DECIDE =
            new Method<>(MethodCode.DECIDE, Decision::read, Nothing::read);
    public static final Method<Offer, Offer.Granted> OFFER =
            new Method<>(MethodCode.OFFER, Offer::read, Offer.Granted::read);
    public static final Method<Install, Install.Report> INSTALL =
            new Method<>(MethodCode.INSTALL, Install::read, Install.Report::read);

    private Consensus() {}
}
