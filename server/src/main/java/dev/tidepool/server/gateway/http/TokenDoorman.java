package dev.tidepool.server.gateway.http;

import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.LongPredicate;

/** Finds out who is calling, from a request's token. Loopback is no exception: other users and web pages reach it too. */
public final class TokenDoorman implements Doorman {
    public static final String NOT_CAUGHT_UP =
            "this node has heard from no other since its start, so it cannot tell which tokens are revoked; try another node";

    private static final String BEARER = "Bearer ";

    private final Tokens tokens;
    private final LongPredicate hasPassed;
    private final Tokens.HolderCheck holders;
    private final boolean proxied;

    /** @param proxied whether the operator has declared that a proxy does the TLS */
    public TokenDoorman(Tokens tokens, LongPredicate hasPassed, Tokens.HolderCheck holders, boolean proxied) {
        this.holders = holders;
        this.proxied = proxied;
        this.hasPassed = hasPassed;
        this.tokens = tokens;
    }

    @Override
    public Doorman inTheClear() {
        if (proxied) {
            return this;
        }
        return headers -> {
            throw new Problem(
                    Code.UNAUTHENTICATED,
                    "this node takes no token over plain HTTP; use https, or start it with `--api-security PROXIED` if a proxy does the TLS");
        };
    }

    @Override
    public Caller identify(HttpHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new Problem(Code.UNAUTHENTICATED, "send `Authorization: Bearer TOKEN`; `tidepool token` makes one");
        }
        try {
            return tokens.verify(authorization.substring(BEARER.length()).strip(), hasPassed, holders);
        } catch (Tokens.UndecidedException e) {
            throw new Problem(Code.UNAVAILABLE, NOT_CAUGHT_UP);
        } catch (IllegalArgumentException e) {
            throw new Problem(Code.UNAUTHENTICATED, String.valueOf(e.getMessage()));
        }
    }
}
