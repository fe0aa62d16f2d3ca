package dev.tidepool.workload.format;

import dev.tidepool.csv.Words;
import java.util.Map;

/** What a storage server can ask about a volume. */
public enum Op {
    PROMOTE,
    ATTACH,
    READ,
    CHECK,
    GET,
    PUT,
    CAS,
    CREATE,
    DELETE;

    static final Map<String, Op> BY_WORD = Words.index(Op.class);

    private final String word = Words.of(this);

    public boolean usesEpoch() {
        return this == PROMOTE || this == ATTACH || this == CHECK || this == PUT;
    }

    public boolean usesKey() {
        return this == GET || writesKey();
    }

    public boolean writesKey() {
        return this == PUT || this == CAS;
    }

    public boolean raisesEpoch() {
        return this == PROMOTE || this == ATTACH;
    }

    public boolean changesExistence() {
        return this == CREATE || this == DELETE;
    }

    public boolean writes() {
        return writesKey() || raisesEpoch() || changesExistence();
    }

    @Override
    public String toString() {
        return word;
    }
}
