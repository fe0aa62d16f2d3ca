package dev.tidepool.lead;

import dev.tidepool.consensus.Parcel;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;

/** The requests that a member serves as a caller's leader. */
public final class Lead {
    /** Reads and questions, which queue as new work. */
    public static final Method<Ask, Report> QUESTION = new Method<>(
                    MethodCode.LEAD_QUESTION, Ask::readQuestions, Report::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    /** Writes, which queue as work that has begun. Reads may come along. */
    public static final Method<Ask, Report> TRY = new Method<>(MethodCode.LEAD_TRY, Ask::read, Report::read)
            .openTo(Role.SERVER)
            .openTo(Role.PROVISIONER)
            .withAnyPrefix();

    /** It starts no round. */
    public static final Method<Ping, Ping.Pong> PING = new Method<>(MethodCode.LEAD_PING, Ping::read, Ping.Pong::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    /** Delivers one of a {@link Report}'s parcels. Each answer is another parcel, for the caller to deliver likewise. */
    public static final Method<Parcel, Parcel> CARRY = new Method<>(MethodCode.LEAD_CARRY, Parcel::read, Parcel::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    private Lead() {}
}
