package dev.tidepool.rpc;

import java.util.List;

/** Why a node did not do what a caller asked. The order is sent, so it never changes. */
public enum Denial {
    EXPIRED("it has expired"),
    REVOKED("it has been revoked"),
    /** The transport finds this, so it is never in a reply. */
    UNKNOWN_KEY("its key has been retired, or is of another cluster"),
    FORBIDDEN("it does not allow what was asked"),
    /** The member would need another member's word for it. An answer follows, as to a read. */
    UNPROVEN("the member cannot tell that it allows what was asked"),
    /** The member casts no vote for this value, whoever asks. */
    VETOED("it names a storage server that is barred or unknown"),
    /** As {@link #VETOED}, but only until the member has made sure that it knows every bar. */
    DEFERRED("the member cannot yet tell whether the storage server is barred");

    static final List<Denial> ALL = List.of(values());

    private final String because;

    Denial(String because) {
        this.because = because;
    }

    /** Whether it is the credential that is refused, whatever it asks. */
    public boolean isOfCredential() {
        return this == EXPIRED || this == REVOKED || this == UNKNOWN_KEY;
    }

    public String sentence() {
        return "the credential or cluster file is refused, as " + because;
    }

    /** Ends "the credential is refused, as". */
    public String because() {
        return because;
    }
}
