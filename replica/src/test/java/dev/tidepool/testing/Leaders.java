package dev.tidepool.testing;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Signer;
import dev.tidepool.leader.Leader;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes a fixture's member a leader, with no control plane: it knows every storage server, and takes no node for dead. */
public final class Leaders implements Leader.Surroundings, Contacts {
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
