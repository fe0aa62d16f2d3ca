package dev.tidepool.cli.admin;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes volumes anew from their images, in a {@link NewEra}. */
public final class Reviver {
    public static final String WENT_BACK = "its cell answers, but below an epoch that the backup, a claim or the plan"
            + " shows. Follow \"The cluster has forgotten decisions\" in docs/runbooks.md";

    private static final String BEGAN_EARLY = "another volume of this name may use its epochs again. If that was"
            + " created ahead of the restore, delete it, and run this again";

    /** Enough to keep the nodes' messages full, at no more than 32 MiB of keys. */
    private static final int BATCH = 4_096;

    private static final int READS_AT_ONCE = 64;

    private final Operator operator;
    private final NewEra era;
    private final Creator creator;
    private final Volumes volumes;
    private final long earliestEra;
    private final boolean sameCluster;
    private final List<Order> batch = new ArrayList<>();

    /** The batch's volumes that this run does not make, and whose names may be in use. */
    private final List<Unmade> unmade = new ArrayList<>();

    private final Map<String, String> problems = new TreeMap<>();
    private final List<String> notes = new ArrayList<>();
    private final Map<String, Boolean> shutOut = new TreeMap<>();
    private long revived;
    private long existed;

    private record Order(NewVolume volume, Image image, long lastEpoch) {}

    /** {@code ifMissing} is null for a volume that the operator has not asked for. */
    private record Unmade(
            Image image, long lastEpoch, @Nullable String ifMissing) {}

    /**
     * How the volumes ended.
     *
     * @param problems by name, why a volume is not known to be back
     * @param notes what else the operator must know
     */
    public record Tally(long revived, long existed, long epoch, Map<String, String> problems, List<String> notes) {}

    /** What all the volumes need of the cluster, to be checked before the first is made. */
    public static final class Needs {
        private final Set<String> servers = new TreeSet<>();
        private long lastEpoch;

        public Needs(long lastEpoch) {
            this.lastEpoch = lastEpoch;
        }

        public void add(Image image, Copies copies) {
            servers.addAll(copies.servers());
            lastEpoch = Math.max(lastEpoch, Math.max(image.record().epoch(), copies.lastEpoch()));
        }
    }

    private Reviver(Operator operator, NewEra era, BackupFile.Heading backup) {
        earliestEra = NewEra.earliest(operator, backup.begun());
        sameCluster = backup.clusterId() == operator.connection.cluster.clusterId();
        this.operator = operator;
        this.era = era;
        creator = operator.equip(Creator::new);
        volumes = operator.volumes();
    }

    /**
     * Changes nothing unless the servers are known and the clocks are good. Then it begins the era, and takes over what
     * the backup says of servers.
     *
     * @param rosterMayBeOlder than the backup, as when nodes run on copied folders
     */
    public static Reviver begin(
            Operator operator,
            BackupFile.@Nullable Heading backup,
            Needs needs,
            NewEra.Past past,
            boolean rosterMayBeOlder)
            throws InterruptedException {
        if (!operator.fetchFreshRoster()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    "too many nodes are silent to know which servers are barred; nothing was changed");
        }
        BackupFile.Heading heading = backup != null ? backup : BackupFile.Heading.EMPTY;
        var introduction = new Introduction(operator, heading);
        introduction.check(needs.servers);
        var reviver = new Reviver(
                operator, NewEra.begin(operator, past, Math.max(needs.lastEpoch, heading.firstEpoch())), heading);
        if (backup != null) {
            reviver.notes.addAll(introduction.make(rosterMayBeOlder));
        }
        return reviver;
    }

    /** Whether a lost volume can come back with these copies. If not, the tally says why. */
    public boolean admits(Image image, Copies copies) {
        String objection = objection(image, copies);
        if (objection != null) {
            problems.put(image.name(), objection);
        }
        return objection == null;
    }

    /** Makes the volume if its name is free and its copies are known. */
    public void restore(Image image, Copies copies) {
        String objection = objection(image, copies);
        if (objection == null) {
            add(image, copies, null);
        } else {
            addUnmade(new Unmade(image, copies.lastEpoch(), objection));
        }
    }

    /** A new cluster may have used the name too early, though the operator has not asked for the volume. */
    public void leaveOut(Image image) {
        if (!sameCluster) {
            addUnmade(new Unmade(image, 0, null));
        }
    }

    private void addUnmade(Unmade volume) {
        unmade.add(volume);
        if (unmade.size() >= BATCH) {
            flush();
        }
    }

    /**
     * A barred server has lost its data, so its claim proves nothing. And only the operator can know whether a barred
     * primary's other copy has every write: a stand-in would hand the volume to an empty server at `unbar`.
     */
    private @Nullable String objection(Image image, Copies copies) {
        if (!copies.areKnown()) {
            return copies.doubt();
        }
        for (String witness : copies.witnesses()) {
            if (isShutOut(witness)) {
                return "its claims rest on " + witness + ", which is barred or removed";
            }
        }
        String other = image.record().secondary();
        boolean undecided = other != null
                && copies.primary().equals(image.record().primary())
                && copies.servers().stream().allMatch(this::isShutOut)
                && !isShutOut(other);
        return undecided
                ? "its primary " + copies.primary() + " is barred or removed. With --copies, name " + other
                        + " if that has every write, or else " + Names.standInFor(copies.primary())
                : null;
    }

    private boolean isShutOut(String server) {
        return shutOut.computeIfAbsent(server, first -> operator.fromRoster(roster -> roster.shutOut(server)));
    }

    /** A run that was killed may have left the volume with a stand-in, and told nobody. */
    private void check(Unmade volume, Runnable done) {
        String name = volume.image.name();
        volumes.submit(name, Request.of(Transaction.READ, Timeouts.SLOW_NS), read -> {
            if (read instanceof Outcome.Answered answered) {
                existed += volume.ifMissing == null ? 0 : 1;
                noteStandIn(name, answered.state().record().primary(), notes);
                followsBackup(volume, answered.state(), follows -> {
                    if (!follows) {
                        problems.put(name, answered.state().cell() == volume.image.cell() ? WENT_BACK : BEGAN_EARLY);
                    }
                    done.run();
                });
                return;
            }
            String problem = read.reason() == Outcome.Reason.GONE
                    ? volume.ifMissing
                    : "its name may be in use, but could not be read";
            if (problem != null) {
                problems.put(name, problem);
            }
            done.run();
        });
    }

    /** Tells whether the name's volume is the backup's with no epoch forgotten, or is proven to have begun above them all. */
    private void followsBackup(Unmade volume, CellState found, Consumer<Boolean> done) {
        Image saved = volume.image;
        long epoch = found.record().epoch();
        if (found.cell() == saved.cell()) {
            done.accept(epoch >= Math.max(saved.record().epoch(), volume.lastEpoch));
        } else if (epoch <= saved.record().epoch() || epoch < volume.lastEpoch) {
            done.accept(false);
        } else if (epoch >= earliestEra || !sameCluster) {
            done.accept(epoch >= earliestEra);
        } else {
            volumes.catalog().lookUp(List.of(saved.name()), true, Priority.CLIENT, Timeouts.SLOW_NS, reply -> {
                Entries entries = reply.answer();
                done.accept(entries != null && entries.first().succeeds(saved.cell(), saved.record()));
            });
        }
    }

    /** Adds the warning for a volume that has no copy. */
    public static void noteStandIn(String name, String primary, List<String> notes) {
        if (Names.isStandIn(primary)) {
            notes.add("no copy: " + name + " has the stand-in " + primary
                    + "; delete it before an `unbar`, unless its blocks are back");
        }
    }

    /** {@code replaces} is the sealed cell that has the name, or null to revive the volume only if the name is free. */
    public void add(Image image, Copies copies, @Nullable Wreck replaces) {
        Heritage heritage =
                replaces == null ? Heritage.restored(image.keys(), era.nowUs()) : replaces.heritage(image, era.nowUs());
        String secondary = copies.servers().size() > 1 ? copies.servers().get(1) : null;
        var volume = new NewVolume(image.name(), copies.primary(), secondary, era.firstEpoch(), heritage);
        batch.add(new Order(volume, image, copies.lastEpoch()));
        if (batch.size() >= (replaces == null ? BATCH : Heritage.MAX_REPLACEMENTS)) {
            flush();
        }
    }

    /** Keeps names that the backup lacks from their old epochs, even if their creator's roster has missed this run. */
    public void bindCreations() {
        int missed = era.bindCreations(operator);
        if (missed > 0) {
            problems.put(
                    "the first epoch of new volumes",
                    missed + " catalog shards did not take it; run this again before creating a lost name");
        }
    }

    /** By the nodes' clocks, when this run began. */
    public long nowUs() {
        return era.nowUs();
    }

    public Tally finish() {
        flush();
        return new Tally(revived, existed, era.firstEpoch(), problems, notes);
    }

    /** As `bar` would have left it: with its other copy, or else with a stand-in. */
    private static NewVolume withoutBarred(NewVolume volume, RosterView roster) {
        List<String> left = volume.servers().stream()
                .filter(server -> !roster.shutOut(server))
                .toList();
        String primary = left.isEmpty() ? Names.standInFor(volume.primary()) : left.get(0);
        return new NewVolume(
                volume.name(), primary, left.size() > 1 ? left.get(1) : null, volume.leastEpoch(), volume.heritage());
    }

    private void flush() {
        List<NewVolume> allowed = operator.fromRoster(roster ->
                batch.stream().map(order -> withoutBarred(order.volume, roster)).toList());
        operator.connection.awaitEnd(done -> creator.createAll(
                allowed, Creator.Share.ALL, (at, creation) -> ended(batch.get(at), allowed.get(at), creation), done));
        operator.connection.awaitEnd(done -> BoundedWork.over(unmade, READS_AT_ONCE, this::check, done));
        unmade.clear();
        batch.clear();
    }

    private void ended(Order order, NewVolume volume, Creation creation) {
        Route route = creation.route();
        if (route == null) {
            problems.put(volume.name(), creation.problem());
        } else if (route.cell() == volume.heritage().replaces()) {
            problems.put(volume.name(), "the catalog still names its old cell");
        } else if (creation.status() == Creation.Status.CREATED) {
            revived++;
            noteStandIn(volume.name(), Objects.requireNonNull(route.record()).primary(), notes);
        } else if (!creation.problem().isEmpty()) {
            problems.put(volume.name(), creation.problem());
        } else {
            unmade.add(new Unmade(order.image, order.lastEpoch, "it was deleted during this run"));
        }
    }
}
