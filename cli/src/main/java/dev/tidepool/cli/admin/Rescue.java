package dev.tidepool.cli.admin;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.ShardEra;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.consensus.Standing;
import dev.tidepool.creation.Refounder;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.recovery.CopiedSeats;
import dev.tidepool.recovery.RollCall;
import dev.tidepool.recovery.Salvage;
import dev.tidepool.recovery.ShardRebuild;
import dev.tidepool.recovery.Turn;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of a recovery. Each fails unless every node of the roster takes part in it. */
public final class Rescue implements AutoCloseable {

    /** They share their round trips and syncs. Full ones take 35 MB. */
    private static final int SHARDS_AT_ONCE = 128;

    /** A move adds one to a shard's generation, and a rebuild adds the time in microseconds. */
    private static final long LEAST_REBUILT_GENERATION = 1L << 32;

    /** The JDK gives the name only after resolving it, which may fail or hang in a disaster. */
    private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

    private final Operator operator;
    private final RollCall nodes;
    private final CopiedSeats copied = new CopiedSeats();
    private final Salvage salvage;
    private final Clearance clearance;
    private @Nullable Turn turn;

    /** It can only look until it has {@link #takeTurn taken the turn}. */
    public Rescue(Operator operator) {
        this.operator = operator;
        operator.fetchRoster();
        nodes = operator.equip(RollCall::new);
        salvage = new Salvage(nodes, copied);
        clearance = new Clearance(operator);
    }

    static String hostName() throws IOException {
        return Files.readString(HOST_NAME).strip();
    }

    public Clearance clearance() {
        return clearance;
    }

    /** Shuts other recoveries out until this one is closed. Only what is found afterwards may be acted on. */
    public void takeTurn(boolean takeOver) throws IOException, InterruptedException {
        String description = "process " + ProcessHandle.current().pid() + " of " + System.getProperty("user.name")
                + " on " + hostName()
                + ", started " + Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Turn wanted = operator.fromRoster(roster -> new Turn(nodes, description));
        turn = wanted;
        this.<Optional<String>>unanimous(done -> wanted.take(takeOver, done)).ifPresent(objection -> {
            throw new CommandFailure(
                    Exit.NOT_APPLIED, objection + ". Wait for it, or if you know that it has ended, give --take-over");
        });
        // A shard that the last run rebuilt would look lost in the roster of a node that has not heard of it yet.
        operator.connection.awaitRosters(operator.members().nodes(), Duration.ofNanos(Timeouts.LONGEST_NS));
    }

    /** Finds the nodes that run on unconfirmed copies or old disks, whose seats from now on count as lost. */
    public List<String> findCopies() {
        Map<Integer, Vitals> byNode = operator.vitals();
        List<String> asking = named(byNode, Finding.ASKING);
        if (!asking.isEmpty()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    Words.some(asking)
                            + " may yet prove their disks, which would need no recovery. Start any silent node,"
                            + " and run this again once `tidepool status` shows none as asking");
        }
        byNode.forEach((node, vitals) -> vitals.oldSeats().stream()
                .filter(seats -> seats.standing() == Standing.WITHHELD)
                .forEach(seats -> copied.add(node, seats.incarnation())));
        return Stream.concat(named(byNode, Finding.COPY).stream(), named(byNode, Finding.OLD).stream())
                .toList();
    }

    private List<String> named(Map<Integer, Vitals> byNode, Finding wanted) {
        return operator.fromRoster(roster -> byNode.values().stream()
                .filter(vitals -> vitals.disk() == wanted)
                .map(vitals -> roster.nameOf(vitals.node()))
                .sorted()
                .toList());
    }

    public List<Wreck> examine(List<Page.Volume> volumes) {
        return unanimous(done -> salvage.examine(volumes, done));
    }

    /** By number. */
    public NavigableMap<Integer, Wreck> lostShards() {
        List<Wreck> shards = unanimous(salvage::examineShards);
        var lost = new TreeMap<Integer, Wreck>();
        IntStream.range(0, shards.size())
                .filter(shard -> shards.get(shard).isLost())
                .forEach(shard -> lost.put(shard, shards.get(shard)));
        return lost;
    }

    /** Refuses to begin replacements that could not be finished. */
    public void requireNodes() {
        Operator.Members members = operator.members();
        int active = members.nodes().size() - members.draining().size();
        if (active < Seat.PER_CELL) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    "a cell needs " + Seat.PER_CELL + " nodes, and " + active + " are active; start new ones first");
        }
    }

    public void seal(List<Wreck> wrecks) {
        requireTurn();
        if (!this.<Boolean>unanimous(done -> salvage.seal(wrecks, heldTurn().installer(), done))) {
            throw stopped("a node has restarted, or another recovery has taken over");
        }
    }

    /** Frees the name of a cell that had decided its deletion. Returns whether the catalog confirmed that. */
    public boolean bury(Wreck deleted) {
        requireTurn();
        List<Amendment> burial = List.of(Amendment.Bury.of(Objects.requireNonNull(deleted.newest())));
        CatalogClient catalog = operator.volumes().catalog();
        Entries after = operator.connection
                .<CatalogReply<Entries>>await(done -> catalog.amend(burial, Priority.CLIENT, Timeouts.PATIENT_NS, done))
                .answer();
        return after != null && !after.full() && !after.first().names(deleted.cell());
    }

    /** Works out each lost shard's entries from the nodes' replicas and the operator's word. It changes nothing. */
    public NavigableMap<Integer, ShardRebuild> planRebuilds(NavigableMap<Integer, Wreck> lost, ShardRebuild.Word word) {
        int shards = operator.fromRoster(Shards::count);
        List<Wreck> volumes =
                lost.isEmpty() ? List.of() : unanimous(done -> salvage.volumesOf(List.copyOf(lost.keySet()), done));
        Map<Integer, List<Wreck>> byShard =
                volumes.stream().collect(Collectors.groupingBy(cell -> Shards.keyOf(cell.name()) % shards));
        long nowUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        Folding folding = operator.protocol() >= Protocol.OLDEST ? new Folding(nowUs, List.of()) : null;
        var rebuilds = new TreeMap<Integer, ShardRebuild>();
        lost.forEach((shard, wreck) ->
                rebuilds.put(shard, new ShardRebuild(wreck, byShard.getOrDefault(shard, List.of()), word, folding)));
        return rebuilds;
    }

    /** A shard that was never lost proves that the cell which it names is the name's last. A rebuilt one does not. */
    public static Predicate<String> namesInRebuiltShards(Operator operator) {
        List<Boolean> rebuilt = operator.fromRoster(roster -> IntStream.range(0, Shards.count(roster))
                .mapToObj(roster::shard)
                .map(shard -> shard == null || shard.generation() >= LEAST_REBUILT_GENERATION)
                .toList());
        return name -> rebuilt.get(Shards.keyOf(name) % rebuilt.size());
    }

    /** Gives each shard a new cell. Returns those that stay lost, for a doubt or for a cell that is not handed over. */
    public List<Integer> rebuild(NavigableMap<Integer, ShardRebuild> lost, NewEra.Past past, LongConsumer progress)
            throws InterruptedException {
        requireNodes();
        NewEra era = NewEra.begin(operator, past, 0);
        Refounder refounder = operator.equip(
                (rpc, roster) -> new Refounder(rpc, roster, heldTurn().installer()));
        var change = new RosterChange();

        var leftLost = new ArrayList<Integer>();
        List<Map.Entry<Integer, ShardRebuild>> all = List.copyOf(lost.entrySet());
        // The groups start small, so that a run whose new nodes fail stops before it has sealed much.
        for (int from = 0, size = 1; from < all.size(); from += size, size = Math.min(2 * size, SHARDS_AT_ONCE)) {
            List<Map.Entry<Integer, ShardRebuild>> group = all.subList(from, Math.min(all.size(), from + size));
            seal(group.stream()
                    .map(Map.Entry::getValue)
                    .filter(rebuild -> rebuild.doubts().isEmpty())
                    .flatMap(rebuild -> rebuild.toSeal().stream())
                    .toList());
            var cleared = new TreeMap<Integer, ShardRebuild>();
            for (Map.Entry<Integer, ShardRebuild> shard : group) {
                ShardRebuild rebuild = shard.getValue();
                // A bar passes over a cell that has no name. So this comes before anyone can find the cell by name.
                if (rebuild.doubts().isEmpty() && clearance.clearCells(rebuild.living())) {
                    cleared.put(shard.getKey(), rebuild);
                } else {
                    leftLost.add(shard.getKey());
                }
            }
            remake(cleared, era, refounder, change);
            progress.accept((long) from + group.size());
        }
        if (leftLost.size() < lost.size()) {
            operator.change(change);
        }
        return leftLost;
    }

    private void remake(Map<Integer, ShardRebuild> shards, NewEra era, Refounder refounder, RosterChange change) {
        requireTurn();
        var made = new TreeMap<Integer, CompletableFuture<Optional<Location>>>();
        shards.forEach((shard, rebuild) -> {
            // With the time at which this run began, so that a cell left by an earlier run can never overtake this one.
            long generation = rebuild.sealedGeneration() + era.nowUs();
            Keys keys = ShardEra.raised(rebuild.keys(), era.firstEpoch());
            made.put(
                    shard,
                    operator.connection.start(done -> refounder.remake(
                            shard, generation, keys, location -> done.accept(Optional.ofNullable(location)))));
        });
        // None may still be under way when a failure gives up the turn.
        made.values().forEach(CompletableFuture::join);
        made.forEach((shard, location) ->
                change.setShard(shard, location.join().orElseThrow(() -> notMade(shard, refounder))));
    }

    private CommandFailure notMade(int shard, Refounder refounder) {
        List<String> silent = operator.fromRoster(roster -> refounder.silentNodes());
        return new CommandFailure(
                Exit.UNKNOWN,
                "the new nodes of shard " + shard + " did not answer"
                        + (silent.isEmpty() ? "" : " (" + String.join(", ", silent) + ")")
                        + ", or another recovery has taken over; run this again");
    }

    @Override
    public void close() {
        Turn held = turn;
        if (held != null) {
            operator.connection.awaitEnd(held::leave);
        }
    }

    private Turn heldTurn() {
        return Objects.requireNonNull(turn, "a recovery that only looks was about to change something");
    }

    private void requireTurn() {
        unanimous(heldTurn()::confirm).ifPresent(objection -> {
            throw stopped(objection);
        });
    }

    private static CommandFailure stopped(String why) {
        return new CommandFailure(Exit.UNKNOWN, "this recovery has stopped midway, because " + why);
    }

    private <T> T unanimous(Consumer<Consumer<T>> step) {
        T result = operator.connection.await(step);
        List<String> silent = operator.fromRoster(roster -> nodes.silentNodes());
        if (!silent.isEmpty()) {
            throw new CommandFailure(
                    Exit.UNKNOWN,
                    "no answer from " + String.join(", ", silent)
                            + ". Start each again on its own disk, which may make a recovery needless. `tidepool remove --lost` tells what giving them up would cost");
        }
        return result;
    }
}
