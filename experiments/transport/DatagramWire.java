import dev.tidepool.env.Network;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.Party;
import dev.tidepool.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Tidepool's own transport. Each client has its own session and key, made with its first message. */
final class DatagramWire implements Wire {
    private final ClusterFile cluster;
    private final AddressBook book = new AddressBook();
    private final List<Transport> sockets = new ArrayList<>();
    private int members;

    DatagramWire(Path folder) throws IOException {
        Path file = folder.resolve("cluster");
        if (!Files.exists(file)) {
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")))
                    .write(file);
        }
        cluster = ClusterFile.read(file);
    }

    private Transport open() throws IOException {
        EventLoop loop = EventLoop.start("wire", Throwable::printStackTrace);
        return Transport.open(loop, new InetSocketAddress("127.0.0.1", 0), cluster, book);
    }

    @Override
    public int listen(int member) throws IOException {
        Transport socket = open();
        socket.node(member + 1, null).onRequest(Network.Caller::reply);
        return socket.localAddress().getPort();
    }

    @Override
    public void aimAt(List<Integer> ports) throws IOException {
        ports.forEach(port -> book.put(++members, "127.0.0.1:" + port));
        while (sockets.size() < CLIENT_THREADS) {
            sockets.add(open());
        }
    }

    @Override
    public Client newClient(int index) {
        Transport socket = sockets.get(index % sockets.size());
        return new Client() {
            private Party party;

            @Override
            public void execute(Runnable task) {
                socket.loop().execute(task);
            }

            @Override
            public CompletableFuture<?> connect() {
                if (party == null) {
                    party = socket.client(null);
                }
                return CompletableFuture.completedFuture(party);
            }

            @Override
            public void sendToAll(byte[] message, Consumer<byte[]> onReply) {
                connect();
                party.onReply((node, reply) -> onReply.accept(reply));
                for (int node = 1; node <= members; node++) {
                    party.send(node, message);
                }
            }

            @Override
            public void close() {
                party.close();
            }
        };
    }
}
