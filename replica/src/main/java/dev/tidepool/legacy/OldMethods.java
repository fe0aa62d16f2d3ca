package dev.tidepool.legacy;

import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;

/** The requests that only callers of 0.8.0 send, and members on their behalf. */
public final class OldMethods {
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

    private OldMethods() {}
}
