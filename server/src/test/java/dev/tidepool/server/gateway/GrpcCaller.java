package dev.tidepool.server.gateway;

import com.google.protobuf.Int32Value;
import com.google.protobuf.Message;
import com.google.protobuf.StringValue;
import dev.tidepool.v1.Reply;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.Future;

/** A caller of one gateway, with grpc-java. */
final class GrpcCaller implements AutoCloseable {
    private final ManagedChannel channel;

    GrpcCaller(String url, ChannelCredentials credentials) {
        URI target = URI.create(url);
        channel = Grpc.newChannelBuilderForAddress(target.getHost(), target.getPort(), credentials)
                .build();
    }

    static Metadata.Key<String> header(String name) {
        return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    }

    Reply call(String name, Message request, Map<String, String> headers) {
        return call(name, request, headers, Duration.ofSeconds(30));
    }

    Reply call(String name, Message request, Map<String, String> headers, Duration deadline) {
        return ClientCalls.blockingUnaryCall(newCall(name, request, headers, deadline), request);
    }

    Future<Reply> start(String name, Message request, Map<String, String> headers) {
        return ClientCalls.futureUnaryCall(newCall(name, request, headers, Duration.ofSeconds(60)), request);
    }

    Iterator<Reply> stream(String name, Message request, Map<String, String> headers) {
        return ClientCalls.blockingServerStreamingCall(
                newCall(name, request, headers, Duration.ofSeconds(60)), request);
    }

    /** The status of grpc.health.v1, whose two messages are encoded as these wrappers are. */
    int health(String service) {
        return ClientCalls.blockingUnaryCall(
                        channel,
                        healthMethod("Check", MethodDescriptor.MethodType.UNARY),
                        CallOptions.DEFAULT,
                        StringValue.of(service))
                .getValue();
    }

    Iterator<Int32Value> watchHealth(String service) {
        return ClientCalls.blockingServerStreamingCall(
                channel,
                healthMethod("Watch", MethodDescriptor.MethodType.SERVER_STREAMING),
                CallOptions.DEFAULT.withDeadlineAfter(Duration.ofSeconds(60)),
                StringValue.of(service));
    }

    private static MethodDescriptor<StringValue, Int32Value> healthMethod(
            String name, MethodDescriptor.MethodType type) {
        return MethodDescriptor.newBuilder(
                        ProtoUtils.marshaller(StringValue.getDefaultInstance()),
                        ProtoUtils.marshaller(Int32Value.getDefaultInstance()))
                .setType(type)
                .setFullMethodName("grpc.health.v1.Health/" + name)
                .build();
    }

    private ClientCall<Message, Reply> newCall(
            String name, Message request, Map<String, String> headers, Duration deadline) {
        MethodDescriptor<Message, Reply> method = MethodDescriptor.newBuilder(
                        ProtoUtils.marshaller(request.getDefaultInstanceForType()),
                        ProtoUtils.marshaller(Reply.getDefaultInstance()))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("tidepool.v1.Tidepool/" + name)
                .build();
        var metadata = new Metadata();
        headers.forEach((key, value) -> metadata.put(header(key), value));
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(metadata))
                .newCall(method, CallOptions.DEFAULT.withDeadlineAfter(deadline));
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
