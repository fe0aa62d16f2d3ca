package dev.tidepool.catalog;

import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Driver;
import dev.tidepool.health.Pacer;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A node's part in the catalog: it serves the shards that it is a member of, and publishes the moves that it makes. */
public final class Catalog {
    private final CatalogClient client;
    private final Publisher publisher;
    private final ShardService service;

    /** What became of a move. */
    public enum Publication {
        /** The catalog durably has this location, or a later one. */
        WRITTEN,
        /** The catalog does not name the cell. Its creator may yet claim the name, for the first location. */
        UNNAMED,
        GIVEN_UP
    }

    /** What a look-up shows of a shard's entry. */
    public interface View {
        CatalogEntry applyTo(int shard, String name, CatalogEntry entry);
    }

    public Catalog(
            Roster roster,
            Replicas replicas,
            Driver driver,
            Rpc rpc,
            Dispatcher dispatcher,
            Pacer pacer,
            LongSupplier clockUs) {
        var map = new ShardMap(roster.view(), roster.self().site());
        var shards = new LocalShards(replicas, roster, map, driver, pacer, clockUs);
        var pending = new PendingMoves(rpc.scheduler(), shards, map, pacer);

        client = new CatalogClient(rpc, map);
        publisher = new Publisher(rpc, roster.view(), pacer);
        service = new ShardService(shards, map, pending, new HeldFences(shards, rpc.scheduler()), rpc.random());
        service.serve(dispatcher);
        client.carrier.serve(dispatcher);
        dispatcher.serve(CatalogMethods.REFRESH, new RefreshService(client)::onRefresh);
    }

    public void wrapLookUps(UnaryOperator<View> wrapper) {
        service.view = wrapper.apply(service.view);
    }

    public CatalogClient client() {
        return client;
    }

    /** Records where a volume's cell has moved to. */
    public void publish(String volume, Location location, Consumer<Publication> done) {
        publisher.publish(new Amendment.Move(Names.check("volume", volume), location), done);
    }
}
