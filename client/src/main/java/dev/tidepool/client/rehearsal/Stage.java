package dev.tidepool.client.rehearsal;

import dev.tidepool.cell.Seat;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.store.LogStore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.Party;
import dev.tidepool.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Seven real members on loopback, with throwaway keys and no disk. It shares nothing with any cluster. */
final class Stage implements AutoCloseable {
    private final EventLoop loop;
    private final AddressBook nobody = new AddressBook();
    private final ClusterFile cluster;

    Stage(Consumer<Throwable> onFailure) throws IOException {
        loop = EventLoop.start("tidepool-rehearsal", onFailure);
        try {
            ClusterFile keys = ClusterFile.generate(1, false, List.of(new ClusterFile.Seed("none", "127.0.0.1:1")));
            var members = new ArrayList<ClusterFile.Seed>();
            for (String name : IntStream.range(0, Seat.PER_CELL)
                    .mapToObj(i -> "understudy-" + i)
                    .toList()) {
                Transport socket = Transport.open(loop, anyLoopbackPort(), keys, nobody);
                members.add(new ClusterFile.Seed(
                        name, "127.0.0.1:" + socket.localAddress().getPort()));
                loop.runAndWait(() -> serve(NodeInfo.idOf(name), socket));
            }
            cluster = keys.withSeeds(members);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    static InetSocketAddress anyLoopbackPort() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    ClusterFile cluster() {
        return cluster;
    }

    private void serve(int node, Transport socket) {
        var random = new SplittableRandom();
        Party party = socket.node(node, null);
        LogStore store = Nowhere.store(node, loop, random);
        var dispatcher = new Dispatcher(party, loop, random);
        var replicas = new Replicas(node, store);
        new Acceptor(store, replicas).serve(dispatcher);
        new Seating(store, replicas).serve(dispatcher);
    }

    @Override
    public void close() {
        loop.close();
        nobody.close();
    }
}
