package dev.tidepool.consensus;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;

/** The requests that a member serves. */
public final class Consensus {
    public static final Method<Prepare, AcceptorState> PREPARE =
            new Method<>(MethodCode.QUERY, Prepare::read, AcceptorState::read).openTo(Role.READER);
    public static final Method<Accept, AcceptorState> ACCEPT =
            new Method<>(MethodCode.ACCEPT, Accept::readWithProof, AcceptorState::read).openTo(Role.READER);
    public static final Method<Decision, Nothing> DECIDE =
            new Method<>(MethodCode.DECIDE, Decision::read, Nothing::read).openTo(Role.READER);
    public static final Method<Offer, Offer.Granted> OFFER =
            new Method<>(MethodCode.OFFER, Offer::read, Offer.Granted::read);
    public static final Method<Install, Install.Report> INSTALL =
            new Method<>(MethodCode.INSTALL, Install::read, Install.Report::read);

    public static final Method<Attestation.Request, Attestation> ATTEST =
            new Method<>(MethodCode.ATTEST, Attestation.Request::read, Attestation::read).openTo(Role.READER);
    public static final Method<Attestation, Nothing> RELAY =
            new Method<>(MethodCode.RELAY, Attestation::read, Nothing::read).openTo(Role.READER);

    /** Both are answered with any number of parcels, each of which the caller is to deliver. */
    public static final Method<Attestation.Request, Parcel> FINISH =
            new Method<>(MethodCode.FINISH, Attestation.Request::read, Parcel::read).openTo(Role.READER);

    public static final Method<Parcel, Parcel> DELIVER =
            new Method<>(MethodCode.DELIVER, Parcel::read, Parcel::read).openTo(Role.READER);

    public static final Method<TakeoverClaim.Question, TakeoverClaim> CLAIM =
            new Method<>(MethodCode.CLAIM, TakeoverClaim.Question::read, TakeoverClaim::read).openTo(Role.SERVER);

    private Consensus() {}
}
