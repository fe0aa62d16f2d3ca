package dev.tidepool.server.gateway.api;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.feed.Feed;
import dev.tidepool.feed.FeedPage;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.topology.Names;
import dev.tidepool.v1.ListRequest;
import dev.tidepool.v1.ListedVolume;
import dev.tidepool.v1.Reply;
import dev.tidepool.v1.ServerRequest;
import dev.tidepool.v1.ServersRequest;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A request about many volumes, or about storage servers. */
sealed interface InventoryOrder extends Order {
    /** Only on the backend's loop. */
    void run(Desk desk, long timeoutNs, Consumer<Answer> done);

    default Runnable takeRoom(Quota quota, Caller caller) {
        return quota.takeListing(caller);
    }

    /** The answer in the form that the caller asked for, even if the order never ran. */
    default Answer asAsked(Answer answer) {
        return answer;
    }

    @Override
    default void authorize(Caller caller) {
        if (caller.role() != Caller.Role.OPERATOR) {
            throw new Problem(
                    Code.FORBIDDEN,
                    "a server may list and follow its own volumes; the rest of the fleet takes an operator's token");
        }
    }

    @Override
    default @Nullable String reach() {
        return "";
    }

    static Order list(ListRequest in) {
        long limit = in.hasLimit() ? in.getLimit() : VolumeQuery.MAX_LIMIT;
        var query = new VolumeQuery(
                in.getPrefix(),
                in.hasServer() ? in.getServer() : null,
                in.getOneCopy(),
                in.getAfter(),
                limit == (int) limit ? (int) limit : 0);
        return new ListVolumes(query, in.getPartial());
    }

    static Order servers(ServersRequest in) {
        return new ListServers(in.getAfter());
    }

    static Function<ServerRequest, Order> changing(Inventory.Change change) {
        return in -> {
            if (in.getVersion().isEmpty()) {
                throw new IllegalArgumentException("give the version that `servers` shows for this server");
            }
            return new ChangeServer(Names.check("server", in.getServer()), in.getVersion(), change);
        };
    }

    /** A page that may lack volumes is a failure, unless the caller has said that it will look at {@code complete}. */
    record ListVolumes(VolumeQuery query, boolean partial) implements InventoryOrder {
        @Override
        public Answer asAsked(Answer answer) {
            return partial && answer.code() == Code.UNAVAILABLE
                    ? paged(Answer.reply(Code.OK).setComplete(false), null)
                    : answer;
        }

        @Override
        public String reach() {
            return query.prefix();
        }

        @Override
        public void authorize(Caller caller) {
            if (!caller.isServer(query.server()) && !caller.provisions()) {
                InventoryOrder.super.authorize(caller);
            }
        }

        @Override
        public void run(Desk desk, long timeoutNs, Consumer<Answer> done) {
            desk.inventory().list(query, timeoutNs, page -> {
                if (!page.complete() && !partial) {
                    done.accept(Answer.plain(
                            Code.UNAVAILABLE,
                            "no_majority",
                            "volumes may be missing, and `partial` gives those that were found: " + page.doubt()));
                    return;
                }
                Reply.Builder reply = Answer.reply(Code.OK).setComplete(page.complete());
                page.volumes().forEach(volume -> add(volume, reply));
                done.accept(paged(reply, page.next()));
            });
        }
    }

    /** The next page of the feed. It shows names, so it is open to those who may list them. */
    record Changes(String prefix, String after) implements InventoryOrder {
        public Changes {
            Feed.check(prefix, after);
        }

        @Override
        public String reach() {
            return prefix;
        }

        @Override
        public void authorize(Caller caller) {
            if (!caller.provisions()) {
                throw new Problem(Code.FORBIDDEN, "the feed takes an operator's or a provisioner's token, at a node");
            }
        }

        @Override
        public Runnable takeRoom(Quota quota, Caller caller) {
            return quota.takeFollow(caller);
        }

        @Override
        public void run(Desk desk, long timeoutNs, Consumer<Answer> done) {
            desk.feed().next(prefix, after, timeoutNs, page -> {
                Reply.Builder reply =
                        Answer.reply(Code.OK).setCurrent(page.current()).setGap(page.gap());
                for (FeedPage.Change change : page.changes()) {
                    var item = reply.addChangesBuilder().setVolume(change.volume());
                    if (change.record() != null) {
                        item.setRecord(Answer.shown(change.record()));
                    }
                }
                done.accept(page.next().equals(after) ? Answer.noMajority() : paged(reply, page.next()));
            });
        }
    }

    /** Where a server is reached. Like a read, it is open to every caller. */
    record Address(String server) implements InventoryOrder {
        @Override
        public @Nullable String reach() {
            return null;
        }

        @Override
        public void authorize(Caller caller) {}

        @Override
        public Runnable takeRoom(Quota quota, Caller caller) {
            return quota.take(caller, false, 0);
        }

        @Override
        public void run(Desk desk, long timeoutNs, Consumer<Answer> done) {
            desk.inventory()
                    .address(
                            server,
                            timeoutNs,
                            address -> done.accept(
                                    address == null
                                            ? Answer.noMajority()
                                            : new Answer(
                                                    Code.OK,
                                                    Answer.reply(Code.OK)
                                                            .setAddress(address)
                                                            .build())));
        }
    }

    /** One page of the storage servers. */
    record ListServers(String after) implements InventoryOrder {
        @Override
        public void run(Desk desk, long timeoutNs, Consumer<Answer> done) {
            desk.inventory().servers(after, timeoutNs, page -> {
                Reply.Builder reply = Answer.reply(Code.OK);
                page.servers()
                        .forEach(server -> reply.addServersBuilder()
                                .setServer(server.name())
                                .setZone(server.zone())
                                .setRack(server.rack())
                                .setBarred(server.barred())
                                .setVersion(server.version()));
                done.accept(page.answered() ? paged(reply, page.next()) : Answer.noMajority());
            });
        }
    }

    /** A bar, its end, or a removal. Only its version tells one that was held up on its way from a new one. */
    record ChangeServer(String server, String version, Inventory.Change change) implements InventoryOrder {
        /** A gRPC failure has to fit its trailers. */
        private static final int MAX_EXAMPLES = 10;

        @Override
        public Runnable takeRoom(Quota quota, Caller caller) {
            return quota.takeServerChange(caller);
        }

        @Override
        public void run(Desk desk, long timeoutNs, Consumer<Answer> done) {
            desk.inventory().make(change, server, version, () -> true, timeoutNs, ended -> {
                Answer answer = switch (ended.status()) {
                    case OK ->
                        new Answer(
                                Code.OK,
                                Answer.reply(Code.OK)
                                        .setMessage(ended.message())
                                        .build());
                    case IN_USE -> Answer.plain(Code.REFUSED, "in_use", ended.message());
                    case NO_SUCH_SERVER -> Answer.plain(Code.UNAVAILABLE, "no_such_server", ended.message());
                    case FORBIDDEN -> Answer.plain(Code.FORBIDDEN, "forbidden", ended.message());
                    case UNKNOWN ->
                        ended.equals(ServerChange.STALE)
                                ? Answer.plain(Code.REFUSED, "stale_version", ended.message())
                                : Answer.plain(Code.TIMED_OUT, "no_majority", ended.message());
                };
                Reply.Builder reply = answer.reply().toBuilder();
                ended.remaining().stream().limit(MAX_EXAMPLES).forEach(volume -> add(volume, reply));
                done.accept(new Answer(answer.code(), reply.build()));
            });
        }
    }

    private static Answer paged(Reply.Builder reply, @Nullable String next) {
        return new Answer(Code.OK, (next == null ? reply : reply.setNext(next)).build());
    }

    private static void add(VolumePage.Volume volume, Reply.Builder reply) {
        ListedVolume.Builder listed = reply.addVolumesBuilder().setVolume(volume.name());
        VolumeRecord record = volume.record();
        if (record != null) {
            listed.setRecord(Answer.shown(record));
        }
    }
}
