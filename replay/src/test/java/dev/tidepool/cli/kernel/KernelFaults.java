package dev.tidepool.cli.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidepool.cli.kernel.Servers.Call;
import dev.tidepool.cli.kernel.Servers.Via;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The clients of {@code testing/kernel/run}. Whoever reaches a majority must be answered before the fault ends, and nobody
 * else may be, through the Java client and through an agent alike. Whether the answers are right is for {@code tidepool verify} to say.
 */
public final class KernelFaults {
    private static final int VOLUMES_PER_CUT = 30;

    /** The first of these many volumes fail over through Java clients, and as many again through agents. */
    private static final int VOLUMES_PER_WAY = VOLUMES_PER_CUT * Cut.ALL.size();

    /** Four seconds of traffic, which is long enough for the nodes to notice a cut and begin to repair. */
    private static final int ROUNDS = 80;

    private static final long ROUND_MS = 50;
    private static final List<Op> TRAFFIC = List.of(Op.PUT, Op.PUT, Op.CAS, Op.GET, Op.GET, Op.CHECK);
    private static final List<String> KEYS = List.of("a", "b", "c");

    /** Some 10 MB for each node, far more than the log has set aside. */
    private static final int MAX_FILLING_ROUNDS = 200;

    private static final String LONG_VALUE = "x".repeat(1_000);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Path work;
    private final List<String> names;
    private final List<NewVolume> volumes;
    private final Servers servers;
    private int values;

    private KernelFaults(Path work) throws IOException {
        this.work = work;
        names = Files.readAllLines(work.resolve("servers.csv")).stream()
                .skip(1)
                .map(line -> line.substring(0, line.indexOf(',')))
                .toList();
        volumes = IntStream.range(0, Via.values().length * VOLUMES_PER_WAY)
                .mapToObj(i -> new NewVolume("v" + i, nameAt(i), nameAt(i + 1 + i % (names.size() - 1))))
                .toList();
        var lines = new ArrayList<>(List.of("volume,primary,secondary"));
        volumes.forEach(volume -> lines.add(volume.name() + "," + volume.primary() + "," + volume.secondary()));
        Files.write(work.resolve("volumes.csv"), lines);
        servers = new Servers(ClusterFile.read(work.resolve("cluster")), work.resolve("agents"), names, volumes);
    }

    public static void main(String[] arguments) {
        try {
            new KernelFaults(Path.of(arguments[0])).run();
            System.exit(0);
        } catch (IOException | InterruptedException | RuntimeException e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private void run() throws IOException, InterruptedException {
        for (int i = 0; i < Cut.ALL.size(); i++) {
            endure(Cut.ALL.get(i), i * VOLUMES_PER_CUT);
        }
        fillTheDisk();
        var reads = new ArrayList<Call>();
        for (NewVolume volume : volumes) {
            KEYS.forEach(key -> reads.add(servers.ask(Op.GET, volume.name(), volume.primary(), 1, key, "")));
        }
        requireAnswers(reads);
        History.write(work.resolve("history.csv"), servers.history());
    }

    private void endure(Cut cut, int firstRacing) throws IOException, InterruptedException {
        traffic(ROUNDS / 8);
        nft(cut.script());
        var calls = new ArrayList<Call>();
        for (int i = firstRacing; i < firstRacing + VOLUMES_PER_CUT; i++) {
            for (Via via : Via.values()) {
                NewVolume volume = volumes.get(via == Via.JAVA ? i : VOLUMES_PER_WAY + i);
                calls.add(servers.ask(via, Op.PROMOTE, volume.name(), volume.primary(), 1, "", ""));
                calls.add(servers.ask(via, Op.PROMOTE, volume.name(), String.valueOf(volume.secondary()), 1, "", ""));
            }
        }
        calls.addAll(traffic(ROUNDS));
        List<Call> stranded = calls.stream()
                .filter(call -> cut.stranded().contains(call.server()))
                .toList();
        calls.removeAll(stranded);
        requireAnswers(calls);
        for (Call call : stranded) {
            require(!call.row().isDone() || !call.row().join().outcome().isAnswer(), "answered by a minority: " + call);
        }
        String counters = nft("list table ip cut");
        require(!counters.contains("packets 0 "), "a rule matched nothing:\n" + counters);
        nft("delete table ip cut");
        requireAnswers(stranded);
        System.out.printf(
                "%s: %s answered meanwhile, %s only afterwards%n", cut.name(), countByWay(calls), countByWay(stranded));
    }

    private static Map<Via, Long> countByWay(List<Call> calls) {
        return new TreeMap<>(calls.stream().collect(Collectors.groupingBy(Call::via, Collectors.counting())));
    }

    /**
     * All nodes share the disk. They must refuse growth first, and go on changing records. Once their logs have no room
     * either, that too must stop until the disk has some again.
     */
    private void fillTheDisk() throws IOException, InterruptedException {
        requireAnswers(askBothCopies(Op.PUT, "a"));
        Path filler = work.resolve("disk/filler");
        try (OutputStream out = Files.newOutputStream(filler)) {
            for (long left = Files.getFileStore(filler).getTotalSpace(); left > 0; left -= LONG_VALUE.length()) {
                out.write(LONG_VALUE.getBytes(UTF_8));
            }
        } catch (IOException full) {
            require(Files.getFileStore(filler).getUsableSpace() == 0, "the disk did not fill: " + full);
        }
        boolean refused = false;
        for (int round = 0; round < ROUNDS && !refused; round++) {
            Thread.sleep(ROUND_MS);
            List<Call> batch = askBothCopies(Op.PUT, "b");
            require(endsWithin(batch, ROUNDS), "writes stalled before any was refused");
            refused = batch.stream().anyMatch(call -> call.row().join().outcome() == Outcome.FAILED);
        }
        require(refused, "no write was refused with a full disk");
        var calls = new ArrayList<Call>(askBothCopies(Op.PROMOTE, ""));
        requireAnswers(calls);
        long granted = calls.stream()
                .map(call -> call.row().join())
                .filter(row -> row.outcome() == Outcome.OK && row.gotEpoch() > row.epoch())
                .count();
        require(granted == VOLUMES_PER_CUT, "with a full disk, only " + granted + " volumes got a new epoch");
        boolean stalled = false;
        for (int round = 0; round < MAX_FILLING_ROUNDS && !stalled; round++) {
            List<Call> batch = askBothCopies(Op.ATTACH, "");
            calls.addAll(batch);
            stalled = !endsWithin(batch, ROUNDS);
        }
        require(stalled, "writes went on with a full disk");
        Files.delete(filler);
        requireAnswers(calls);
        System.out.printf("the disk is full: writes stopped after %d, and ended once it had room%n", calls.size());
    }

    private List<Call> askBothCopies(Op op, String key) {
        var batch = new ArrayList<Call>();
        for (NewVolume volume : volumes.subList(0, VOLUMES_PER_CUT)) {
            List<String> copies = List.of(volume.primary(), String.valueOf(volume.secondary()));
            long epoch = servers.epochOf(volume.name());
            for (int i = 0; i < copies.size(); i++) {
                String value = op == Op.PUT ? ++values + LONG_VALUE : op == Op.ATTACH ? copies.get(1 - i) : "";
                batch.add(servers.ask(op, volume.name(), copies.get(i), epoch, key, value));
            }
        }
        return batch;
    }

    private static boolean endsWithin(List<Call> calls, int rounds) throws InterruptedException {
        for (int round = 0; round < rounds; round++) {
            if (calls.stream().map(Call::row).allMatch(CompletableFuture::isDone)) {
                return true;
            }
            Thread.sleep(ROUND_MS);
        }
        return false;
    }

    private List<Call> traffic(int rounds) throws InterruptedException {
        var calls = new ArrayList<Call>();
        for (int round = 0; round < rounds; round++) {
            for (Op op : TRAFFIC) {
                NewVolume volume = volumes.get(random.nextInt(volumes.size()));
                String server = random.nextBoolean() ? volume.primary() : String.valueOf(volume.secondary());
                String key = op == Op.CHECK ? "" : KEYS.get(random.nextInt(KEYS.size()));
                String value = op == Op.PUT || op == Op.CAS ? String.valueOf(++values) : "";
                calls.add(servers.ask(op, volume.name(), server, servers.epochOf(volume.name()), key, value));
                // An agent's cas must name its server, and the history has no such operation.
                if (op != Op.CAS) {
                    String again = op == Op.PUT ? String.valueOf(++values) : "";
                    calls.add(servers.ask(
                            Via.AGENT, op, volume.name(), server, servers.epochOf(volume.name()), key, again));
                }
            }
            Thread.sleep(ROUND_MS);
        }
        return calls;
    }

    private static void requireAnswers(List<Call> calls) {
        for (Call call : calls) {
            require(
                    call.row().join().outcome().isAnswer(),
                    "not answered: " + call.row().join());
        }
    }

    private static String nft(String script) throws IOException, InterruptedException {
        Process nft =
                new ProcessBuilder("nft", "-f", "-").redirectErrorStream(true).start();
        try (OutputStream in = nft.getOutputStream()) {
            in.write((script + "\n").getBytes(UTF_8));
        }
        String output = new String(nft.getInputStream().readAllBytes(), UTF_8);
        require(nft.waitFor() == 0, "nft refused its rules:\n" + output);
        return output;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }

    private String nameAt(int index) {
        return names.get(index % names.size());
    }
}
