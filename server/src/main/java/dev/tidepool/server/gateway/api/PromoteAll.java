package dev.tidepool.server.gateway.api;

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
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.PromoteAllRequest;
import dev.tidepool.v1.Reply;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Many promotes in one call. Each takes the path of a single one, with the call's headers, and is answered by itself. */
record PromoteAll(VolumeApi api) {
    private static final String HTTP_PATH = "/v1/promote-all";
    private static final String GRPC_PATH = "/tidepool.v1.Tidepool/PromoteAll";

    void addTo(Routes routes) {
        routes.metrics().name("promote-all", HTTP_PATH, GRPC_PATH);
        routes.post(HTTP_PATH, Caller.Role.SERVER, this::overHttp).post(GRPC_PATH, Caller.Role.SERVER, this::overGrpc);
    }

    /** Plays calls in memory, on routes whose metrics nobody reads. Each item is forbidden, so none reaches the driver. */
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
            Rehearsal.overHttp(routes, caller, HTTP_PATH, Json.write(JsonForm.write(all)));
            Rehearsal.overGrpc(routes, caller, GRPC_PATH, all.toByteArray());
        }
        return routes.metrics();
    }

    private void overHttp(Exchange exchange) {
        var list = PromoteAllRequest.getDescriptor().findFieldByNumber(PromoteAllRequest.PROMOTES_FIELD_NUMBER);
        run(exchange, JsonForm.itemsOf(exchange, list), reply -> Json.write(JsonForm.write(reply)));
    }

    private void overGrpc(Exchange exchange) {
        var request = PromoteAllRequest.newBuilder();
        GrpcForm.read(exchange, request);
        List<Consumer<Message.Builder>> items = request.getPromotesList().stream()
                .<Consumer<Message.Builder>>map(item -> into -> into.mergeFrom(item))
                .toList();
        run(exchange, items, reply -> Grpc.frame(reply.toByteArray()));
    }

    private void run(Exchange exchange, List<Consumer<Message.Builder>> items, Function<Reply, byte[]> encode) {
        if (items.size() > Quota.MAX_PROMOTES) {
            throw new Problem(
                    Code.BODY_TOO_LARGE,
                    "a call takes at most " + Quota.MAX_PROMOTES + " promotes, and this one has " + items.size());
        }
        AnswerStream stream = exchange.stream(items.size());
        for (int index = 0; index < items.size(); index++) {
            Consumer<Message.Builder> fields = items.get(index);
            var item = new Item(index, stream, encode);
            Runnable promote = () -> {
                var order = (Order.Act) Endpoint.PROMOTE.order(fields);
                item.volume = order.volume();
                api.run(exchange, order, item::answer);
            };
            Exchange.guard(() -> VolumeApi.checkingInput(promote), problem -> item.answer(Answer.of(problem)));
        }
    }

    private static final class Item {
        private final int index;
        private final AnswerStream stream;
        private final Function<Reply, byte[]> encode;
        private @Nullable String volume;

        Item(int index, AnswerStream stream, Function<Reply, byte[]> encode) {
            this.index = index;
            this.stream = stream;
            this.encode = encode;
        }

        void answer(Answer answer) {
            Reply.Builder reply = answer.reply().toBuilder().setIndex(index);
            stream.add(answer.code(), encode.apply((volume == null ? reply : reply.setVolume(volume)).build()));
        }
    }
}
