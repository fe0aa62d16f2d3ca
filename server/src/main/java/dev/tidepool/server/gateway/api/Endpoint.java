package dev.tidepool.server.gateway.api;

import com.google.protobuf.Message;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.topology.Names;
import dev.tidepool.v1.AttachRequest;
import dev.tidepool.v1.CasRequest;
import dev.tidepool.v1.ChangesRequest;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.CreateRequest;
import dev.tidepool.v1.GetRequest;
import dev.tidepool.v1.ListKeysRequest;
import dev.tidepool.v1.ListRequest;
import dev.tidepool.v1.PutRequest;
import dev.tidepool.v1.ServerName;
import dev.tidepool.v1.ServerRequest;
import dev.tidepool.v1.ServersRequest;
import dev.tidepool.v1.TransactRequest;
import dev.tidepool.v1.VolumeRequest;
import dev.tidepool.v1.WatchKeysRequest;
import dev.tidepool.v1.WatchRequest;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One method of the service.
 *
 * @param empty its request, with no field set
 */
record Endpoint<M extends Message>(String name, M empty, Function<M, Order> meaning) {
    static final Endpoint<VolumeRequest> READ = new Endpoint<>(
            "Read", VolumeRequest.getDefaultInstance(), in -> new Order.Act(in.getVolume(), null, Transaction.READ));
    static final Endpoint<ClaimRequest> CHECK =
            new Endpoint<>("Check", ClaimRequest.getDefaultInstance(), Order::check);
    static final Endpoint<GetRequest> GET = new Endpoint<>("Get", GetRequest.getDefaultInstance(), Order::get);
    static final Endpoint<ClaimRequest> PROMOTE =
            new Endpoint<>("Promote", ClaimRequest.getDefaultInstance(), Order::promote);
    static final Endpoint<AttachRequest> ATTACH =
            new Endpoint<>("Attach", AttachRequest.getDefaultInstance(), Order::attach);
    static final Endpoint<TransactRequest> TRANSACT =
            new Endpoint<>("Transact", TransactRequest.getDefaultInstance(), Order::transact);

    static final Endpoint<WatchRequest> WATCH = new Endpoint<>(
            "Watch", WatchRequest.getDefaultInstance(), in -> new Order.Watch(in.getVolume(), in.getEpoch(), null, ""));
    static final Endpoint<ListKeysRequest> LIST_KEYS =
            new Endpoint<>("ListKeys", ListKeysRequest.getDefaultInstance(), Order::listKeys);
    static final Endpoint<WatchKeysRequest> WATCH_KEYS =
            new Endpoint<>("WatchKeys", WatchKeysRequest.getDefaultInstance(), Order::watchKeys);
    static final Endpoint<ListRequest> LIST =
            new Endpoint<>("List", ListRequest.getDefaultInstance(), InventoryOrder::list);
    static final Endpoint<ServersRequest> SERVERS =
            new Endpoint<>("Servers", ServersRequest.getDefaultInstance(), InventoryOrder::servers);
    static final Endpoint<ServerName> ADDRESS = new Endpoint<>(
            "Address",
            ServerName.getDefaultInstance(),
            in -> new InventoryOrder.Address(Names.check("server", in.getServer())));

    /** These never write, so they are served under GET as well. */
    static final List<Endpoint<?>> READS =
            List.of(READ, CHECK, GET, LIST_KEYS, WATCH, WATCH_KEYS, LIST, SERVERS, ADDRESS);

    static final List<Endpoint<?>> ALL = List.of(
            new Endpoint<>("Create", CreateRequest.getDefaultInstance(), Order::create),
            new Endpoint<>(
                    "Delete",
                    VolumeRequest.getDefaultInstance(),
                    in -> new Order.Act(in.getVolume(), null, new Action.Delete())),
            READ,
            PROMOTE,
            CHECK,
            ATTACH,
            GET,
            new Endpoint<>("Put", PutRequest.getDefaultInstance(), Order::put),
            new Endpoint<>("Cas", CasRequest.getDefaultInstance(), Order::cas),
            TRANSACT,
            new Endpoint<>("Switchover", ClaimRequest.getDefaultInstance(), Order::switchover),
            WATCH,
            LIST_KEYS,
            WATCH_KEYS,
            LIST,
            new Endpoint<>(
                    "Changes",
                    ChangesRequest.getDefaultInstance(),
                    in -> new InventoryOrder.Changes(in.getPrefix(), in.getAfter())),
            SERVERS,
            ADDRESS,
            new Endpoint<>("Bar", ServerRequest.getDefaultInstance(), InventoryOrder.changing(Inventory.Change.BAR)),
            new Endpoint<>(
                    "Unbar", ServerRequest.getDefaultInstance(), InventoryOrder.changing(Inventory.Change.UNBAR)),
            new Endpoint<>(
                    "RemoveServer",
                    ServerRequest.getDefaultInstance(),
                    InventoryOrder.changing(Inventory.Change.REMOVE)));

    String httpPath() {
        return "/v1/" + operation();
    }

    String operation() {
        return name.replaceAll("(?<=.)(?=[A-Z])", "-").toLowerCase(Locale.ROOT);
    }

    String grpcPath() {
        return "/tidepool.v1.Tidepool/" + name;
    }

    /** What a request means, whose fields {@code fill} sets. */
    @SuppressWarnings("unchecked") // A message's own builder builds its own type.
    Order order(Consumer<Message.Builder> fill) {
        Message.Builder request = empty.newBuilderForType();
        fill.accept(request);
        return meaning.apply((M) request.build());
    }
}
