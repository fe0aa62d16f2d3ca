import dev.tidepool.cell.*;
import dev.tidepool.consensus.*;
import dev.tidepool.env.*;
import dev.tidepool.roster.*;
import dev.tidepool.rpc.*;
import dev.tidepool.topology.*;
import dev.tidepool.transport.*;
import dev.tidepool.wire.*;
import java.io.IOException;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * Times one node's share of a wave, for several builds in turns. The datagrams are sealed beforehand and the replies
 * are opened afterwards, so the sender is never the bottleneck. Every reply must show the promise or the vote.
 *
 * <p>usage: java -cp tidepool.jar OneHotNode.java SCRATCH NODE_CORES VOLUMES WAVE,WAVE... BUILD...
 *
 * <p>A wave is KIND:COUNT:PER_SECOND[:TIMES], and the mean cost is shown, with the waits of the median time.
 * A "promote" is a takeover or a primary's two rounds, in turns. A "failover" adds
 * the attach, both decisions and the deposed copy's check. A "put" is a prepare, an accept and a decision, on one of
 * 1,000 volumes. A build is a folder with tidepool.jar and node-jvm.*, and after commas any flags of the JVM or the node.
 */
public class OneHotNode {
    static final int NODE = NodeInfo.idOf("hot");
    static final int FIRST_PORT = Integer.getInteger("port", 27_100);
    static final int LEVEL_FOLLOWS = 0x80;
    static final int SPARES = 100;
    static final int WRITTEN_VOLUMES = 1_000;

    final SplittableRandom random = new SplittableRandom(1);
    final ClusterFile cluster = ClusterFile.generate(1, false, List.of(new ClusterFile.Seed("hot", "127.0.0.1:1")));
    final EventLoop loop = EventLoop.start("callers", Throwable::printStackTrace);
    final DatagramChannel tap = socket();
    final Transport callers = transportTo((InetSocketAddress) tap.getLocalAddress());
    final BlockingQueue<Opened> opened = new LinkedBlockingQueue<>();
    final long[] cells;
    int nextVolume = WRITTEN_VOLUMES;
    int puts;

    record Message(Method<?, ?> method, Priority priority, long exchange, Writable body) {}

    record Packet(double turn, Party from, List<Message> messages) {}

    record Opened(long datagram, byte[] message) {}

    record Figures(Map<String, Long> cpuNs, int requests, String waits) {
        static String summary(List<Figures> all) {
            double perUs = 1e3 * all.stream().mapToInt(Figures::requests).sum();
            String parts = Stream.of("loop", "sync", "jit", "gc", "rest")
                    .map(kind -> "%s %4.1f"
                            .formatted(
                                    kind,
                                    all.stream()
                                                    .mapToLong(each -> each.cpuNs.getOrDefault(kind, 0L))
                                                    .sum()
                                            / perUs))
                    .collect(Collectors.joining(" "));
            all.sort(Comparator.comparing(each -> sum(each.cpuNs)));
            return "%5.1f us a request (%s) %s"
                    .formatted(
                            all.stream().mapToLong(each -> sum(each.cpuNs)).sum() / perUs,
                            parts,
                            all.get(all.size() / 2).waits);
        }
    }

    record Build(String name, Process process, InetSocketAddress address) {}

    OneHotNode(int volumes) throws IOException {
        cells = random.longs(volumes + WRITTEN_VOLUMES).toArray();
    }

    public static void main(String[] args) throws Exception {
        var bench = new OneHotNode(Integer.parseInt(args[2]));
        Path scratch = Files.createTempDirectory(Path.of(args[0]), "hot");
        Path marks = Files.createTempDirectory(Path.of("/dev/shm"), "hot");
        var builds = new ArrayList<Build>();
        try {
            for (String build : List.of(args).subList(4, args.length)) {
                builds.add(bench.start(build, builds.size(), args[1], scratch, marks));
            }
            long startNs = System.nanoTime();
            for (Build build : builds) {
                bench.fill(build);
            }
            System.out.printf("started and filled in %d ms%n", (System.nanoTime() - startNs) / 1_000_000);
            Thread.sleep(Integer.getInteger("settleMs", 2_000));
            for (Build build : builds) {
                System.out.printf(
                        "%-30s start: %d ms of CPU%n",
                        build.name,
                        build.process.info().totalCpuDuration().orElseThrow().toMillis());
            }
            for (String wave : args[3].split(",")) {
                String[] parts = wave.split(":");
                var lines = new TreeMap<String, List<Figures>>();
                for (int i = 0; i < (parts.length > 3 ? Integer.parseInt(parts[3]) : 1); i++) {
                    bench.play(parts, builds, lines);
                    Collections.rotate(builds, 1);
                }
                System.out.println(wave);
                lines.forEach((name, all) -> System.out.printf("  %-30s %s%n", name, Figures.summary(all)));
            }
        } finally {
            for (Build build : builds) {
                build.process.destroy();
                build.process.waitFor();
            }
            new ProcessBuilder("rm", "-r", marks.toString(), scratch.toString())
                    .start()
                    .waitFor();
        }
    }

    static DatagramChannel socket() throws IOException {
        return DatagramChannel.open(StandardProtocolFamily.INET)
                .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
                .bind(new InetSocketAddress("127.0.0.1", 0));
    }

    Transport transportTo(InetSocketAddress node) throws IOException {
        var addresses = new AddressBook();
        addresses.put(NODE, "127.0.0.1:" + node.getPort());
        return Transport.open(loop, new InetSocketAddress("127.0.0.1", 0), cluster, addresses);
    }

    Build start(String build, int number, String cores, Path scratch, Path marks) throws IOException {
        List<String> parts = List.of(build.split(","));
        String lib = parts.get(0);
        String address = "127.0.0.1:" + (FIRST_PORT + number);
        Path file = scratch.resolve(number + ".cluster");
        cluster.withSeeds(List.of(new ClusterFile.Seed("hot", address))).write(file);
        var command = new ArrayList<>(List.of("taskset", "-c", cores, "java", "@" + lib + "/node-jvm.options"));
        command.add("-XX:CompilerDirectivesFile=" + lib + "/node-jvm.directives");
        parts.stream().filter(part -> part.matches("-[^-].*")).forEach(command::add);
        command.addAll(List.of("-cp", lib + "/tidepool.jar", "dev.tidepool.cli.Tidepool", "node", "--no-api"));
        command.addAll(List.of("--name=hot", "--zone=z", "--rack=r", "--machine=m", "--address=" + address));
        command.addAll(
                List.of("--cluster=" + file, "--data=" + scratch + "/" + number, "--marks=" + marks + "/" + number));
        parts.stream().filter(part -> part.startsWith("--")).forEach(command::add);
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        scratch.resolveSibling("node-" + number + ".log").toFile())
                .start();
        return new Build(
                build.replaceAll("[^,]*/|-XX:", ""), process, new InetSocketAddress("127.0.0.1", FIRST_PORT + number));
    }

    void fill(Build build) throws IOException {
        Party party = transportTo(build.address).client(null);
        Rpc rpc = loop.call(() -> new Rpc(party, loop, new SplittableRandom()));
        var roster = new RosterChange();
        IntStream.range(0, SPARES).forEach(spare -> roster.addServer("north-" + spare, new Site("z", "r")));
        var founded = new CompletableFuture<String>();
        ask(rpc, Consensus.OFFER, new Offer(List.of(), List.of()));
        loop.execute(() ->
                new RosterEditor(rpc, List.of(NODE), node -> {}).found(roster, Protocol.LATEST, founded::complete));
        if (founded.join() != null) {
            throw new IOException(founded.join());
        }
        for (int from = 0; from < cells.length; from += 250) {
            List<Long> some = Arrays.stream(cells).skip(from).limit(250).boxed().toList();
            Iterator<Optional<Seat>> granted = ask(rpc, Consensus.OFFER, new Offer(some, List.of()))
                    .seats()
                    .iterator();
            var states = new ArrayList<CellState>();
            for (int v = from; granted.hasNext(); v++) {
                var seats = new ArrayList<Seat>();
                for (int other = 1; other < Seat.PER_CELL; other++) {
                    seats.add(new Seat(other, 77_777 * other, v + 1));
                }
                seats.add(v % Seat.PER_CELL, granted.next().orElseThrow());
                states.add(
                        CellState.first(cells[v], seats, "volume-" + v, new VolumeRecord(1, "east-" + v, "west-" + v)));
            }
            ask(rpc, Consensus.INSTALL, new Install(states));
        }
    }

    <Q extends Writable, R extends Writable> R ask(Rpc rpc, Method<Q, R> method, Q request) {
        var reply = new CompletableFuture<R>();
        loop.execute(() ->
                rpc.ask(List.of(NODE), method, Priority.BACKGROUND, request, 120 * Scheduler.SECOND, reply::complete));
        return Objects.requireNonNull(reply.join());
    }

    Party server(String name) {
        Party party = callers.client(
                null,
                Credential.issue(cluster, Role.SERVER, name, 0, Instant.now().plusSeconds(3_600)));
        party.onReply((node, reply) -> opened.add(new Opened(received(), reply)));
        return party;
    }

    long received() {
        return callers.traffic().get(Traffic.Count.RECEIVED);
    }

    Message message(Method<?, ?> method, Priority priority, Writable body) {
        return new Message(method, priority, method == Consensus.DECIDE ? 0 : random.nextLong() | 1, body);
    }

    Batch batch(long stamp, Action action) {
        return new Batch(List.of(new Command(random.nextLong() | 1, stamp, action)));
    }

    /** A caller's next step comes 200 turns after its last. */
    List<Packet> failovers(int count, boolean whole) {
        var packets = new ArrayList<Packet>();
        for (int turn = 0; turn < count; turn++) {
            int v = nextVolume++;
            long cell = cells[v];
            boolean takeover = v % 2 == 0;
            String name = (takeover ? "west-" : "east-") + v;
            Party survivor = server(name);
            Ballot ballot = Ballot.draw(1 << 16, true, random);
            Batch promote = takeover ? Batch.TAKEOVER : batch(1, new Action.Promote(name, 1));
            Batch attach = batch(2, new Action.Attach(name, 2, "north-" + v % SPARES));
            var prepare = new Prepare(cell, -1, ballot, 1, name, null, true);
            packets.add(new Packet(turn, survivor, List.of(message(Consensus.PREPARE, Priority.FAILOVER, prepare))));
            if (!takeover) {
                var accept = new Accept(cell, 1, new Vote(ballot, promote), null);
                packets.add(new Packet(
                        turn + 200.2, survivor, List.of(message(Consensus.ACCEPT, Priority.FAILOVER, accept))));
            }
            if (whole) {
                Ballot next = Ballot.draw(1, false, random);
                packets.add(new Packet(
                        turn + 400.4,
                        survivor,
                        List.of(
                                message(Consensus.DECIDE, Priority.CLIENT, new Decision(cell, 1, promote)),
                                message(
                                        Consensus.PREPARE,
                                        Priority.CLIENT,
                                        new Prepare(cell, 1, next, 2, null, null)))));
                var accept = new Accept(cell, 2, new Vote(next, attach), null);
                packets.add(new Packet(
                        turn + 500.5, survivor, List.of(message(Consensus.ACCEPT, Priority.CLIENT, accept))));
                packets.add(new Packet(
                        turn + 600.6,
                        survivor,
                        List.of(message(Consensus.DECIDE, Priority.CLIENT, new Decision(cell, 2, attach)))));
                var read = new Prepare(cell, -1, Ballot.NONE, 1, null, null);
                Party deposed = server((takeover ? "east-" : "west-") + v);
                packets.add(
                        new Packet(turn + 800.8, deposed, List.of(message(Consensus.PREPARE, Priority.CLIENT, read))));
            }
        }
        return packets;
    }

    List<Packet> puts(int count) {
        List<Party> writers = IntStream.range(0, WRITTEN_VOLUMES)
                .mapToObj(v -> server("east-" + v))
                .toList();
        var packets = new ArrayList<Packet>();
        for (int turn = 0; turn < count; turn++, puts++) {
            int v = puts % WRITTEN_VOLUMES;
            long slot = puts / WRITTEN_VOLUMES + 1;
            Ballot ballot = Ballot.draw(slot, false, random);
            Batch put = batch(
                    slot, Transaction.put("east-" + v, 1, Bytes.utf8("k" + slot % 4), Bytes.utf8("value-" + puts)));
            var prepare = new Prepare(cells[v], slot - 1, ballot, 1, null, null);
            var accept = new Accept(cells[v], slot, new Vote(ballot, put), null);
            packets.add(
                    new Packet(turn, writers.get(v), List.of(message(Consensus.PREPARE, Priority.CLIENT, prepare))));
            packets.add(new Packet(
                    turn + 100.3, writers.get(v), List.of(message(Consensus.ACCEPT, Priority.CLIENT, accept))));
            packets.add(new Packet(
                    turn + 200.6,
                    writers.get(v),
                    List.of(message(Consensus.DECIDE, Priority.CLIENT, new Decision(cells[v], slot, put)))));
        }
        return packets;
    }

    /** Has the real transport seal packets of different callers, and takes them off the wire. */
    List<ByteBuffer> seal(List<Packet> packets) throws IOException {
        loop.execute(() -> packets.forEach(packet -> packet.messages.forEach(each -> packet.from.send(
                NODE,
                new WireWriter()
                        .int8(each.method.code())
                        .int8(each.priority.ordinal() | LEVEL_FOLLOWS)
                        .int8(Protocol.LATEST - Protocol.V5)
                        .int64(each.exchange)
                        .value(each.body)
                        .toArray()))));
        var datagrams = new ArrayList<ByteBuffer>();
        while (datagrams.size() < packets.size()) {
            var datagram = ByteBuffer.allocate(320);
            tap.receive(datagram);
            datagrams.add(datagram.flip());
        }
        return datagrams;
    }

    void play(String[] wave, List<Build> builds, Map<String, List<Figures>> lines) throws Exception {
        int count = Integer.parseInt(wave[1]);
        List<Packet> packets = wave[0].equals("put") ? puts(count) : failovers(count, wave[0].equals("failover"));
        packets.sort(Comparator.comparingDouble(Packet::turn));
        var datagrams = new ArrayList<ByteBuffer>();
        for (int from = 0; from < packets.size(); from += 100) {
            datagrams.addAll(seal(packets.subList(from, Math.min(from + 100, packets.size()))));
        }
        for (Build build : builds) {
            lines.computeIfAbsent(build.name, any -> new ArrayList<>())
                    .add(new Run(packets, 1e9 / Integer.parseInt(wave[2])).on(build, datagrams));
        }
        loop.runAndWait(() -> packets.forEach(packet -> packet.from.close()));
    }

    /** One wave on one build. A wait counts from when its request was due. */
    final class Run {
        final List<Packet> packets;
        final double nsPerTurn;
        final ByteBuffer replies;
        final int[] ends;
        final long[] heardNs;
        int heard;

        Run(List<Packet> packets, double nsPerTurn) {
            this.packets = packets;
            this.nsPerTurn = nsPerTurn;
            replies = ByteBuffer.allocateDirect(packets.size() * 400);
            ends = new int[2 * packets.size()];
            heardNs = new long[2 * packets.size()];
        }

        Figures on(Build build, List<ByteBuffer> datagrams) throws Exception {
            Process profiler = System.getenv("PROFILE") == null
                    ? null
                    : new ProcessBuilder(System.getenv("PROFILE"), "" + build.process.pid(), build.name).start();
            Thread.sleep(profiler == null ? 20 : 1_000);
            Map<String, Long> before = cpuNs(build.process);
            try (DatagramChannel socket = socket()) {
                socket.configureBlocking(false);
                long startNs = System.nanoTime();
                int sent = 0;
                for (long nowNs = 0, lastNs = 0;
                        sent < packets.size() || nowNs - lastNs < 100_000_000;
                        nowNs = System.nanoTime() - startNs) {
                    if (sent < packets.size() && packets.get(sent).turn * nsPerTurn <= nowNs) {
                        socket.send(datagrams.get(sent++).rewind(), build.address);
                        lastNs = nowNs;
                    }
                    if (socket.receive(replies) != null) {
                        heardNs[heard++] = lastNs = nowNs;
                        ends[heard] = replies.position();
                    }
                }
            }
            Map<String, Long> used = cpuNs(build.process);
            used.replaceAll((kind, ns) -> ns - before.getOrDefault(kind, 0L));
            if (profiler != null) {
                profiler.getOutputStream().close();
                profiler.waitFor();
            }
            return new Figures(
                    used,
                    packets.stream().mapToInt(packet -> packet.messages.size()).sum(),
                    waits());
        }

        String waits() throws Exception {
            var answeredNs = new HashMap<Long, Long>();
            var answers = new HashMap<Long, AcceptorState>();
            long first = received() + 1;
            for (int i = 0; i < heard; i++) {
                tap.send(replies.slice(ends[i], ends[i + 1] - ends[i]), callers.localAddress());
                while (first + i - received() > (i == heard - 1 ? 1 : 500)) {
                    Thread.sleep(1);
                }
            }
            loop.runAndWait(() -> {});
            for (Opened reply = opened.poll(); reply != null; reply = opened.poll()) {
                var in = new WireReader(reply.message);
                long exchange = in.int64();
                in.varint();
                in.varint();
                if (in.int8() == 0) {
                    answers.put(exchange, in.whole(AcceptorState::read));
                    answeredNs.put(exchange, heardNs[(int) (reply.datagram - first)]);
                }
            }
            var waitsMs = new TreeMap<Priority, List<Double>>();
            int failed = 0;
            for (Packet packet : packets) {
                for (Message message : packet.messages) {
                    AcceptorState answer = answers.get(message.exchange);
                    if (answer != null && obeys(answer, message.body)) {
                        waitsMs.computeIfAbsent(message.priority, any -> new ArrayList<>())
                                .add((answeredNs.get(message.exchange) - packet.turn * nsPerTurn) / 1e6);
                    } else if (message.exchange != 0) {
                        failed++;
                    }
                }
            }
            var line = new StringBuilder("failed " + failed);
            waitsMs.forEach((priority, ms) -> {
                Collections.sort(ms);
                line.append(", %s p50 %.1f p99 %.1f"
                        .formatted(priority, ms.get(ms.size() / 2), ms.get(ms.size() * 99 / 100)));
            });
            return line.toString();
        }
    }

    static boolean obeys(AcceptorState answer, Writable request) {
        return request instanceof Accept accept
                ? answer.vote() != null
                        && answer.vote().ballot().equals(accept.vote().ballot())
                : answer.seat() != null && !((Prepare) request).ballot().outranks(answer.promised());
    }

    static long sum(Map<String, Long> ns) {
        return ns.values().stream().mapToLong(Long::longValue).sum();
    }

    static Map<String, Long> cpuNs(Process process) throws IOException {
        var ns = new HashMap<String, Long>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                String name = Files.readString(thread.resolve("comm"));
                String kind = name.startsWith("node-")
                        ? "loop"
                        : name.startsWith("tidepool-sync")
                                ? "sync"
                                : name.contains("Compiler") ? "jit" : name.startsWith("VM Thread") ? "gc" : "rest";
                ns.merge(
                        kind,
                        Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ")[0]),
                        Long::sum);
            }
        }
        return ns;
    }
}
