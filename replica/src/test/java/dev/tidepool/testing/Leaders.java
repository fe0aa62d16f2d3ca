package dev.tidepool.testing;

import dev.tidepool.anchor.Anchor;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Signer;
import dev.tidepool.leader.Leader;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes a fixture's member a leader, with no control plane: it knows every storage server, and takes no node for dead. */
public final class Leaders implements Leader.Surroundings, Anchor.Surroundings, Contacts {
    /** The one name that no member knows. */
    public static final String UNKNOWN_SERVER = "mistyped";

    private Leaders() {}

    public static void serve(
            Replicas replicas, Acceptor acceptor, DroppedReceipts receipts, Rpc rpc, Dispatcher dispatcher) {
        serve(replicas, acceptor, Shortcut.NONE, receipts, rpc, dispatcher);
    }

    public static void serve(
            Replicas replicas,
            Acceptor acceptor,
            Shortcut shortcut,
            DroppedReceipts receipts,
            Rpc rpc,
            Dispatcher dispatcher) {
        new Leader(replicas, acceptor, shortcut, receipts, rpc, dispatcher, new Leaders());
    }

    public static void serveWithAnchor(
            Replicas replicas, Acceptor acceptor, Store store, Rpc rpc, Dispatcher dispatcher) {
        var receipts = new DroppedReceipts(replicas, store, () -> Protocol.LATEST);
        receipts.serve(dispatcher);
        serveWithAnchor(replicas, acceptor, receipts, rpc, dispatcher);
    }

    public static void serveWithAnchor(
            Replicas replicas, Acceptor acceptor, DroppedReceipts receipts, Rpc rpc, Dispatcher dispatcher) {
        serve(
                replicas,
                acceptor,
                new Anchor(replicas, acceptor, rpc, dispatcher, new Leaders()),
                receipts,
                rpc,
                dispatcher);
    }

    @Override
    public @Nullable Site siteOfNode(int node) {
        return null;
    }

    @Override
    public @Nullable Site siteOfServer(String server) {
        return null;
    }

    @Override
    public Signer signer() {
        return new SimSigner();
    }

    @Override
    public Contacts contacts() {
        return this;
    }

    @Override
    public boolean isSilent(int node) {
        return false;
    }

    @Override
    public boolean anchorsCells() {
        return false;
    }

    @Override
    public long nowSeconds() {
        return 0;
    }

    @Override
    public List<Integer> toAsk(int shardKey, RandomGenerator random) {
        return List.of();
    }

    @Override
    public boolean hasServer(String server) {
        return !server.equals(UNKNOWN_SERVER);
    }
}
