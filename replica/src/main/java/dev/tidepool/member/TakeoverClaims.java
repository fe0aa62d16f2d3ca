package dev.tidepool.member;

import dev.tidepool.consensus.TakeoverClaim;
import java.util.LinkedHashMap;
import java.util.Map;

/** Whose claims made this node vote for its latest takeovers. It is in memory, since losing one costs only an answer. */
final class TakeoverClaims {
    /** About 2 MiB. */
    private static final int MAX_COUNT = 16_384;

    /** The oldest first. */
    private final Map<TakeoverClaim.Question, TakeoverClaim> claims = new LinkedHashMap<>();

    void add(long cell, long epoch, TakeoverClaim claim) {
        claims.put(new TakeoverClaim.Question(cell, epoch), claim);
        if (claims.size() > MAX_COUNT) {
            claims.remove(claims.keySet().iterator().next());
        }
    }

    TakeoverClaim find(TakeoverClaim.Question question) {
        return claims.getOrDefault(question, TakeoverClaim.UNKNOWN);
    }
}
