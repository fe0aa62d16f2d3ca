package dev.tidepool.server.gateway.http;

/** The ways that a request can end, each with its HTTP status and its gRPC status. */
public enum Code {
    OK(200, 0),
    BAD_INPUT(400, 3),
    UNAUTHENTICATED(401, 16),
    FORBIDDEN(403, 7),
    NO_SUCH_ROUTE(404, 12),
    NO_SUCH_VOLUME(404, 5),
    NO_SUCH_SERVICE(404, 5),
    WRONG_METHOD(405, 12),
    REFUSED(409, 9),
    EXISTS(409, 6),
    BODY_TOO_LARGE(413, 8),
    WRONG_CONTENT_TYPE(415, 12),
    OVERLOADED(429, 8),
    INTERNAL(500, 13),
    UNAVAILABLE(503, 14),
    UNKNOWN(504, 2),
    TIMED_OUT(504, 4),
    FULL(507, 8);

    public final int http;
    public final int grpc;

    Code(int http, int grpc) {
        this.http = http;
        this.grpc = grpc;
    }

    /** What became of the request: ok, refused, not_applied or unknown. */
    public String outcome() {
        return switch (this) {
            case OK -> "ok";
            case REFUSED, EXISTS -> "refused";
            case UNKNOWN, TIMED_OUT, INTERNAL -> "unknown";
            default -> "not_applied";
        };
    }
}
