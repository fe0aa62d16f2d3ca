package dev.tidepool.server.gateway.http;

import com.google.protobuf.Int32Value;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StringValue;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Set;

/** The messages of {@code grpc.health.v1.Health/Check}. Each has one field: the service's name, and its status. */
public final class GrpcHealth {
    public static final String PATH = "/grpc.health.v1.Health/Check";

    private static final Set<String> SERVICES = Set.of("", "tidepool.v1.Tidepool");
    private static final int SERVING = 1;
    private static final int NOT_SERVING = 2;

    private GrpcHealth() {}

    /** The well-known wrappers have the same encodings. */
    public static void requireKnownService(Exchange exchange) {
        try {
            String service = StringValue.parseFrom(Grpc.message(exchange)).getValue();
            if (!SERVICES.contains(service)) {
                throw new Problem(Code.NO_SUCH_SERVICE, "there is no service " + service);
            }
        } catch (InvalidProtocolBufferException e) {
            throw Problem.badInput("the message is not a HealthCheckRequest");
        }
    }

    public static FullHttpResponse response(boolean ready) {
        return Grpc.success(Int32Value.of(ready ? SERVING : NOT_SERVING).toByteArray());
    }
}
