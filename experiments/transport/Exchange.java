import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Distinct clients each run one two-phase exchange with seven member processes, going on at the fourth reply. Nothing
 * is synced, so that only the transport is measured. Usage: Exchange FOLDER datagrams|jdk|boringssl cold|held
 */
public final class Exchange {
    private static final int MEMBERS = 7;
    private static final int QUORUM = 4;
    private static final int PHASES = 2;
    /** Seven connections each, within a limit of 20,000 open files. */
    private static final int CLIENTS = 2000;

    private static final int CONNECTING_AT_ONCE = 50;
    private static final int PATIENCE_SECONDS = 60;
    private static final int QUIET_MS = 500;
    /** Slow enough that handshakes do not queue. */
    private static final int GENTLE_PER_SECOND = 100;

    private static final int MAX_PASS_SECONDS = 5;
    private static final int STORM_PER_SECOND = 6000;
    private static final int WARM_UP_SECONDS = 10;

    private final List<Process> members = new ArrayList<>();
    private final Wire wire;
    private List<Wire.Client> held;

    private Exchange(Wire wire) {
        this.wire = wire;
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        Wire wire = switch (args[1]) {
            case "datagrams" -> new DatagramWire(folder);
            case "jdk" -> new TlsWire(folder, SslProvider.JDK);
            case "boringssl" -> new TlsWire(folder, SslProvider.OPENSSL);
            default -> throw new IllegalArgumentException(args[1]);
        };
        int exitCode = 1;
        try {
            if (args[2].equals("member")) {
                serve(wire, Integer.parseInt(args[3]));
            } else {
                new Exchange(wire).measure(args);
            }
            exitCode = 0;
        } catch (Exception e) {
            e.printStackTrace();
        }
        System.exit(exitCode);
    }

    /** Prints its port, and then its live heap for each line of input. It ends with its input. */
    private static void serve(Wire wire, int member) throws Exception {
        System.out.println(wire.listen(member));
        for (var orders = new BufferedReader(new InputStreamReader(System.in)); orders.readLine() != null; ) {
            System.gc();
            System.out.println(ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getCollectionUsage() != null)
                    .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                    .sum());
        }
    }

    private void measure(String[] args) throws Exception {
        var ports = new ArrayList<Integer>();
        for (int member = 0; member < MEMBERS; member++) {
            // The heap is all resident from the start, so any growth of the process is outside it.
            members.add(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xms256m",
                            "-Xmx256m",
                            "-XX:+AlwaysPreTouch",
                            "-XX:+UseSerialGC",
                            "-XX:MarkSweepDeadRatio=0",
                            "-cp",
                            System.getProperty("java.class.path"),
                            "Exchange",
                            args[0],
                            args[1],
                            "member",
                            Integer.toString(member))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
        for (Process member : members) {
            ports.add(Integer.parseInt(member.inputReader().readLine()));
        }
        wire.aimAt(ports);
        String name = args[1] + " " + args[2];
        if (args[2].equals("held")) {
            hold(name);
        }
        System.out.println(name + ", first pass: " + pass(GENTLE_PER_SECOND));
        long warmNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(WARM_UP_SECONDS);
        while (System.nanoTime() < warmNs) {
            pass(STORM_PER_SECOND);
        }
        System.out.println(name + ", later pass: " + pass(GENTLE_PER_SECOND));
        System.out.println(name + ", later pass: " + pass(STORM_PER_SECOND));
    }

    private void hold(String name) throws Exception {
        // Connections that come and go first, so that the compiler's memory is not taken for that of those that stay.
        for (int closed = 0; closed < CLIENTS; closed += CONNECTING_AT_ONCE) {
            connected(CONNECTING_AT_ONCE).forEach(client -> client.execute(client::close));
        }
        long[] before = memoryBytes();
        held = new ArrayList<>();
        while (held.size() < CLIENTS) {
            held.addAll(connected(CONNECTING_AT_ONCE));
        }
        long[] after = memoryBytes();
        System.out.printf(
                "%s, a member's bytes for each idle connection: %d of heap, %d outside it, and the kernel's%n",
                name, (after[0] - before[0]) / MEMBERS / CLIENTS, (after[1] - before[1]) / MEMBERS / CLIENTS);
    }

    private List<Wire.Client> newClients(int count) {
        return IntStream.range(0, count).mapToObj(wire::newClient).toList();
    }

    private List<Wire.Client> connected(int count) {
        List<Wire.Client> clients = newClients(count);
        clients.stream()
                .map(client ->
                        CompletableFuture.supplyAsync(client::connect, client).thenCompose(done -> done))
                .toList()
                .forEach(done ->
                        done.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join());
        return clients;
    }

    /** The live heap and the resident memory of all members. */
    private long[] memoryBytes() throws IOException, InterruptedException {
        Thread.sleep(QUIET_MS);
        long[] bytes = new long[2];
        for (Process member : members) {
            member.outputWriter().append('\n').flush();
            bytes[0] += Long.parseLong(member.inputReader().readLine());
            bytes[1] += 4096
                    * Long.parseLong(Files.readString(Path.of("/proc/" + member.pid() + "/statm"))
                            .split(" ")[1]);
        }
        return bytes;
    }

    /** Open loop. Hanging up is not counted, in time or in CPU. */
    private String pass(int perSecond) throws Exception {
        int count = Math.min(CLIENTS, perSecond * MAX_PASS_SECONDS);
        List<Wire.Client> clients = held != null ? held.subList(0, count) : newClients(count);
        long memberNs = -memberCpuNs();
        long clientNs = -cpuNs(ProcessHandle.current());
        var waitsMs = new ArrayList<CompletableFuture<Double>>();
        var allReplies = new ArrayList<CompletableFuture<?>>();
        long startNs = System.nanoTime();
        for (Wire.Client client : clients) {
            long dueNs = startNs + waitsMs.size() * 1_000_000_000L / perSecond;
            while (System.nanoTime() < dueNs) {
                LockSupport.parkNanos(dueNs - System.nanoTime());
            }
            var round = new Round(client);
            waitsMs.add(round.decided.thenApply(endNs -> (endNs - dueNs) / 1e6));
            allReplies.add(round.heardAll);
            client.execute(() -> round.begin(0));
        }
        CompletableFuture.allOf(allReplies.toArray(CompletableFuture[]::new)).get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        memberNs += memberCpuNs();
        clientNs += cpuNs(ProcessHandle.current());
        if (held == null) {
            clients.forEach(client -> client.execute(client::close));
        }
        Thread.sleep(2 * QUIET_MS);
        double[] sorted =
                waitsMs.stream().mapToDouble(CompletableFuture::join).sorted().toArray();
        return String.format(
                "%d/s, p50 %.2f ms, p99 %.2f ms, CPU for each exchange: members %.2f ms, client %.2f ms",
                perSecond, sorted[count / 2], sorted[count * 99 / 100], memberNs / 1e6 / count, clientNs / 1e6 / count);
    }

    private long memberCpuNs() {
        return members.stream().mapToLong(member -> cpuNs(member.toHandle())).sum();
    }

    private static long cpuNs(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** A message is filled with the number of its phase. */
    private static final class Round {
        final CompletableFuture<Long> decided = new CompletableFuture<>();
        final CompletableFuture<Void> heardAll = new CompletableFuture<>();

        private final Wire.Client client;
        private final int[] replies = new int[PHASES];
        private int allReplies;

        Round(Wire.Client client) {
            this.client = client;
        }

        void begin(int phase) {
            var message = new byte[Wire.MESSAGE_BYTES];
            Arrays.fill(message, (byte) phase);
            client.sendToAll(message, reply -> heard(reply[0]));
        }

        private void heard(int phase) {
            if (++replies[phase] == QUORUM) {
                if (phase + 1 < PHASES) {
                    begin(phase + 1);
                } else {
                    decided.complete(System.nanoTime());
                }
            }
            if (++allReplies == PHASES * MEMBERS) {
                heardAll.complete(null);
            }
        }
    }
}
