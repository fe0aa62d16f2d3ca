package dev.tidepool.server.gateway.http;

import java.util.Locale;

/** Why a request was turned away. Thrown from a route's handler, it becomes the answer. */
public final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** A bad request's own text is quoted in messages, which must fit a gRPC trailer. */
    private static final int MAX_MESSAGE_CHARS = 400;

    private final Code code;
    private final String message;

    public Problem(Code code, String message) {
        super(null, null, false, false);
        this.code = code;
        this.message = message.length() > MAX_MESSAGE_CHARS ? message.substring(0, MAX_MESSAGE_CHARS) + "..." : message;
    }

    public static Problem badInput(String message) {
        return new Problem(Code.BAD_INPUT, message);
    }

    public Code code() {
        return code;
    }

    public String reason() {
        return code.name().toLowerCase(Locale.ROOT);
    }

    /** 0 if waiting would not help. */
    public long retryAfterMs() {
        return code == Code.OVERLOADED ? Exchange.retryHintMs() : 0;
    }

    @Override
    public String getMessage() {
        return message;
    }
}
