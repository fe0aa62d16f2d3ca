package dev.tidepool.server.gateway.api;

import com.google.protobuf.Message;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.AnswerStream;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.Grpc;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.v1.News;
import dev.tidepool.v1.Reply;
import dev.tidepool.v1.ServerName;
import dev.tidepool.watch.Follower;
import dev.tidepool.watch.ServerNews;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The stream of one server's volumes. It lasts until its caller hangs up, or its token can no longer be confirmed. */
record Follow(EventLoop loop, Desk desk, TokenGate gate, Quota quota) {
    private static final String HTTP_PATH = "/v1/follow";
    private static final String GRPC_PATH = "/tidepool.v1.Tidepool/Follow";

    /** At some 2 KiB each, they take an eighth of the heap. */
    private static final long MAX_VOLUMES = Runtime.getRuntime().maxMemory() / (16 << 10);

    void addTo(Routes routes) {
        routes.metrics().name("follow", HTTP_PATH, GRPC_PATH);
        routes.get(HTTP_PATH, Caller.Role.SERVER, exchange -> open(exchange, JsonForm::readQuery))
                .post(HTTP_PATH, Caller.Role.SERVER, exchange -> open(exchange, JsonForm::readBody))
                .post(GRPC_PATH, Caller.Role.SERVER, exchange -> open(exchange, GrpcForm::read));
    }

    private void open(Exchange exchange, BiConsumer<Exchange, Message.Builder> decode) {
        var request = ServerName.newBuilder();
        decode.accept(exchange, request);
        String server = request.getServer();
        VolumeApi.checkingInput(
                () -> new InventoryOrder.ListVolumes(VolumeQuery.ALL.onServer(server), false).admit(exchange.caller()));
        var call = new Call(this, exchange, server, quota.takeFollow(exchange.caller()));
        exchange.hungUp().thenRun(call::end);
        loop.execute(call::beat);
    }

    /** The loop follows, and the server's thread writes. */
    private static final class Call {
        private final Follow api;
        private final Exchange exchange;
        private final String server;
        private final Runnable leave;
        private final AnswerStream stream;
        private ServerNews standing = new ServerNews(ServerNews.Kind.BEHIND, null, null, null);
        private @Nullable Follower follower;
        private volatile boolean ended;

        Call(Follow api, Exchange exchange, String server, Runnable leave) {
            this.api = api;
            this.exchange = exchange;
            this.server = server;
            this.leave = leave;
            stream = exchange.stream(AnswerStream.ENDLESS);
        }

        /** Checks the token, and shows that the stream lives. Overload is waited out, as a new stream would add to it. */
        void beat() {
            api.gate.check(exchange, Timeouts.SLOW_NS).accept(checked -> {
                if (ended) {
                    return;
                }
                api.loop.after(Timeouts.SLOW_NS, this::beat);
                if (follower == null && checked.code() == Code.OK) {
                    follower = api.desk.follow(server, this::hear);
                } else if (follower != null && (checked.code() == Code.OK || checked.code() == Code.OVERLOADED)) {
                    follower.judge();
                    hear(standing);
                } else {
                    exchange.resume(() -> write(checked));
                }
            });
        }

        private void hear(ServerNews news) {
            standing = news.volume() == null ? news : standing;
            Answer answer = api.desk.watcher().size() > MAX_VOLUMES && news.kind() == ServerNews.Kind.HELD
                    ? Answer.plain(Code.OVERLOADED, "overloaded", "too many volumes are followed here")
                    : answerTo(news);
            exchange.resume(() -> Exchange.guard(
                    () -> {
                        exchange.identifyAgain();
                        write(answer);
                    },
                    problem -> write(Answer.of(problem))));
        }

        private static Answer answerTo(ServerNews news) {
            if (news.refusal() != null) {
                return Answer.noMajority().explainedBy(news.refusal());
            }
            if (news.kind() == ServerNews.Kind.NO_SUCH_SERVER) {
                return Answer.retryable(Code.UNAVAILABLE, Outcome.Reason.NO_SUCH_SERVER, 0);
            }
            Reply.Builder reply =
                    Answer.reply(Code.OK).setKind(News.valueOf(news.kind().name()));
            var answer = new Answer(Code.OK, (news.volume() == null ? reply : reply.setVolume(news.volume())).build());
            return news.record() == null ? answer : answer.showing(news.record());
        }

        private void write(Answer answer) {
            if (ended) {
                return;
            }
            Reply reply = answer.reply();
            byte[] encoded = exchange.isGrpc() ? Grpc.frame(reply.toByteArray()) : Json.write(JsonForm.write(reply));
            if (answer.code() == Code.OK) {
                stream.add(encoded);
            } else {
                stream.fail(answer.code(), reply.getReason(), reply.getMessage(), encoded);
                end();
            }
        }

        void end() {
            if (!ended) {
                ended = true;
                leave.run();
                exchange.askLater(
                        api.loop,
                        done -> {
                            if (follower != null) {
                                follower.close();
                            }
                        },
                        nothing -> {});
            }
        }
    }
}
