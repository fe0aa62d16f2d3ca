package dev.tidepool.harborline;

import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** The process: one Tidepool client, one socket, and a copy and a steward for each volume. */
public final class StorageServer {
    private static final String USAGE =
            "usage: StorageServer NAME DATA_DIR CREDENTIAL VOLUME[,VOLUME...] SERVER=[HOST:]PORT SERVER=[HOST:]PORT...";
    private static final System.Logger LOG = System.getLogger(StorageServer.class.getName());
    private static final Duration TIDEPOOL_TIMEOUT = Duration.ofSeconds(2);

    /** For hosts, and as many again for peers. Requests beyond these wait, or are lost and repeated. */
    private static final int SERVING_THREADS = 4;

    private StorageServer() {}

    public static void main(String[] args) throws IOException {
        start(List.of(args), TidepoolClient.builder(), network -> network);
    }

    /** Tests damage the links through {@code options} and {@code wrap}. */
    static void start(List<String> args, ClientBuilder options, UnaryOperator<Network> wrap) throws IOException {
        if (args.size() < 6) {
            throw new IllegalArgumentException(USAGE);
        }
        String self = args.get(0);
        Map<String, InetSocketAddress> addresses = Network.addresses(args.subList(4, args.size()));
        List<String> others =
                addresses.keySet().stream().filter(name -> !name.equals(self)).toList();
        InetSocketAddress own = Objects.requireNonNull(addresses.get(self), self + " has no port");
        var socket = new DatagramSocket(own);
        Network network = wrap.apply(Network.udp(own.getAddress(), addresses, Network.TIMEOUT_MS));
        Path data = Files.createDirectories(Path.of(args.get(1)));
        TidepoolClient tidepool = options.timeout(TIDEPOOL_TIMEOUT)
                .bind(new InetSocketAddress(own.getAddress(), 0))
                .locationsFile(data.resolve("tidepool-locations"))
                .open(Path.of(args.get(2)));

        var copies = new HashMap<String, Copy>();
        for (String volume : args.get(3).split(",", -1)) {
            var copy = new Copy(volume, self, new Disk(data.resolve(volume)), network);
            copies.put(volume, copy);
            var steward = new Steward(volume, self, copy, tidepool, others);
            forever("steward-" + volume, () -> {
                steward.tick();
                Thread.sleep(Steward.TICK.toMillis());
            });
        }
        var requests = new Requests(socket, copies, request -> open(request, socket, tidepool));
        for (int i = 0; i < SERVING_THREADS; i++) {
            forever("receive-" + i, requests::receiveOne);
            forever("serve-hosts-" + i, requests::serveOneHost);
        }
    }

    /** Only a read that begins now will do: this server's own copy may be of a volume that was deleted. */
    @SuppressWarnings("FutureReturnValueIgnored") // The host asks again.
    private static void open(Message.Received request, DatagramSocket socket, TidepoolClient tidepool) {
        Message asked = request.message();
        tidepool.get(asked.volume(), FirstEpoch.KEY).thenAccept(reply -> {
            long firstEpoch = reply instanceof Reply.Ok ok ? FirstEpoch.in(ok) : 0;
            Message.Kind kind = firstEpoch == 0 ? Message.Kind.NOT_DONE : Message.Kind.DONE;
            try {
                new Message(kind, asked.volume(), "", firstEpoch, 0, asked.block()).send(socket, request.from());
            } catch (IOException e) {
                LOG.log(System.Logger.Level.WARNING, e.toString());
            }
        });
    }

    /** A failed disk or a bug ends the process, and the peers take over. */
    private static void forever(String name, Step step) {
        Runnable loop = () -> {
            try {
                while (true) {
                    step.run();
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.log(System.Logger.Level.ERROR, "Stopping", e);
                Runtime.getRuntime().halt(1);
            }
        };
        new Thread(loop, name).start();
    }

    private interface Step {
        void run() throws IOException, InterruptedException;
    }
}
