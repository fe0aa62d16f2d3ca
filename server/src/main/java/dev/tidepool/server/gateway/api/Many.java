package dev.tidepool.server.gateway.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.AnswerStream;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.Grpc;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.server.gateway.http.Rehearsal;
import dev.tidepool.server.gateway.http.RequestMetrics;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.v1.AttachAllRequest;
import dev.tidepool.v1.CheckAllRequest;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.PromoteAllRequest;
import dev.tidepool.v1.ReadAllRequest;
import dev.tidepool.v1.Reply;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Many requests of one kind in one call. Each takes the path of a single one, with the call's headers, and is answered by itself.
 *
 * @param empty the call's request, whose only field is the list
 */
record Many(VolumeApi api, Quota quota, Endpoint<?> single, Message empty, Caller.Role needs) {
    static Many promotes(VolumeApi api, Quota quota) {
        return new Many(api, quota, Endpoint.PROMOTE, PromoteAllRequest.getDefaultInstance(), Caller.Role.SERVER);
    }

    static List<Many> all(VolumeApi api, Quota quota) {
        return List.of(
                promotes(api, quota),
                new Many(api, quota, Endpoint.READ, ReadAllRequest.getDefaultInstance(), Caller.Role.READER),
                new Many(api, quota, Endpoint.CHECK, CheckAllRequest.getDefaultInstance(), Caller.Role.READER),
                new Many(api, quota, Endpoint.ATTACH, AttachAllRequest.getDefaultInstance(), Caller.Role.SERVER));
    }

    void addTo(Routes routes) {
        routes.metrics().name(single.operation() + "-all", httpPath(), grpcPath());
        routes.post(httpPath(), needs, this::overHttp).post(grpcPath(), needs, this::overGrpc);
    }

    private String httpPath() {
        return single.httpPath() + "-all";
    }

    private String grpcPath() {
        return single.grpcPath() + "All";
    }

    private FieldDescriptor list() {
        return empty.getDescriptorForType().getFields().get(0);
    }

    /** Plays calls of promotes in memory, on routes whose metrics nobody reads. Each item is forbidden, so none reaches the driver. */
    RequestMetrics rehearse(int calls, int items) {
        var routes = new Routes();
        addTo(routes);
        var caller = new Caller(Caller.Role.SERVER, "understudy");
        var claim = ClaimRequest.newBuilder()
                .setVolume("rehearsed")
                .setServer("another")
                .setEpoch(1)
                .build();
        var all = PromoteAllRequest.newBuilder()
                .addAllPromotes(Collections.nCopies(items, claim))
                .build();
        for (int call = 0; call < calls; call++) {
            Rehearsal.overHttp(routes, caller, httpPath(), Json.write(JsonForm.write(all)));
            Rehearsal.overGrpc(routes, caller, grpcPath(), all.toByteArray());
        }
        return routes.metrics();
    }

    private void overHttp(Exchange exchange) {
        run(exchange, JsonForm.itemsOf(exchange, list()), reply -> Json.write(JsonForm.write(reply)));
    }

    private void overGrpc(Exchange exchange) {
        Message.Builder request = empty.newBuilderForType();
        GrpcForm.read(exchange, request);
        List<Consumer<Message.Builder>> items = ((List<?>) request.getField(list()))
                .stream()
                        .<Consumer<Message.Builder>>map(item -> into -> into.mergeFrom((Message) item))
                        .toList();
        run(exchange, items, reply -> Grpc.frame(reply.toByteArray()));
    }

    private void run(Exchange exchange, List<Consumer<Message.Builder>> items, Function<Reply, byte[]> encode) {
        if (items.size() > Quota.MAX_PROMOTES) {
            throw new Problem(
                    Code.BODY_TOO_LARGE,
                    "a call takes at most " + Quota.MAX_PROMOTES + " " + list().getName() + ", and this one has "
                            + items.size());
        }
        new Call(this, exchange, items, encode).beginMore();
    }

    /** Promotes all begin at once. Other work has far less room, so its items take turns. Only on the server's thread. */
    private static final class Call {
        private final Many kind;
        private final Exchange exchange;
        private final List<Consumer<Message.Builder>> items;
        private final Function<Reply, byte[]> encode;
        private final long startNs = System.nanoTime();
        private final int atOnce;
        private final AnswerStream stream;
        private int room;
        private int begun;
        private boolean beginning;

        Call(Many kind, Exchange exchange, List<Consumer<Message.Builder>> items, Function<Reply, byte[]> encode) {
            this.kind = kind;
            this.exchange = exchange;
            this.items = items;
            this.encode = encode;
            atOnce = kind.single.equals(Endpoint.PROMOTE) ? items.size() : kind.quota.othersForOneCall();
            room = atOnce;
            stream = exchange.stream(items.size());
        }

        void beginMore() {
            if (beginning) {
                return; // An item that is refused at once must not deepen the stack.
            }
            beginning = true;
            while (room > 0 && begun < items.size()) {
                room--;
                new Item(begun++).begin();
            }
            beginning = false;
        }

        private final class Item {
            private final int index;
            private @Nullable String volume;

            Item(int index) {
                this.index = index;
            }

            void begin() {
                Exchange.guard(() -> VolumeApi.checkingInput(this::run), problem -> answer(Answer.of(problem)));
            }

            private void run() {
                var order = (Order.Act) kind.single.order(items.get(index));
                volume = order.volume();
                if (index >= atOnce
                        && System.nanoTime() - startNs
                                > VolumeApi.timeoutOf(exchange).toNanos()) {
                    throw new Problem(Code.OVERLOADED, "the call's time ran out before this item's turn");
                }
                kind.api.run(exchange, order, this::answer);
            }

            private void answer(Answer answer) {
                Reply.Builder reply = answer.reply().toBuilder().setIndex(index);
                stream.add(answer.code(), encode.apply((volume == null ? reply : reply.setVolume(volume)).build()));
                room++;
                beginMore();
            }
        }
    }
}
