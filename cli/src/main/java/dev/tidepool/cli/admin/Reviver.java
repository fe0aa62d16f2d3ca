package dev.tidepool.cli.admin;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes volumes anew from their images, in a {@link NewEra}. */
public final class Reviver {
    /** Enough to keep the nodes' messages full, at no more than 32 MiB of keys. */
    private static final int BATCH = 4_096;

    private static final long READ_TIMEOUT_NS = 5 * Scheduler.SECOND;

    private static final int READS_AT_ONCE = 64;

    private static final long ERA_TIMEOUT_NS = 10 * Scheduler.SECOND;

    private final Operator operator;
    private final NewEra era;
    private final Creator creator;
    private final Volumes volumes;
    private final List<NewVolume> batch = new ArrayList<>();
    private final List<Image> images = new ArrayList<>();

    /** Of the batch's volumes that exist: those that may have no copy, or may be strangers to their images. */
    private final List<Image> doubtful = new ArrayList<>();

    /** What the plan says of the batch's volumes. */
    private final Map<String, Copies> planned = new TreeMap<>();

    private final Map<String, String> problems = new TreeMap<>();
    private final List<String> notes = new ArrayList<>();
    private long revived;
    private long existed;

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

        public void add(Image image, Copies copies) {
            servers.addAll(copies.servers());
            lastEpoch = Math.max(lastEpoch, Math.max(image.record().epoch(), copies.lastEpoch));
        }
    }

    /**
     * Who holds a volume from now on.
     *
     * @param lastEpoch the highest that the operator knows a server to have seen, or 0
     * @param trusted whether they are taken from the last record, and not from a plan
     */
    public record Copies(String primary, @Nullable String secondary, long lastEpoch, boolean trusted) {
        public List<String> servers() {
            return secondary == null ? List.of(primary) : List.of(primary, secondary);
        }
    }

    private Reviver(Operator operator, NewEra era) {
        this.operator = operator;
        this.era = era;
        creator = operator.equip(Creator::new);
        volumes = operator.equip((rpc, roster) -> new Volumes(rpc, new ShardMap(roster, null)));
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
        var reviver =
                new Reviver(operator, NewEra.begin(operator, past, Math.max(needs.lastEpoch, heading.firstEpoch())));
        if (backup != null) {
            reviver.notes.addAll(introduction.make(rosterMayBeOlder));
        }
        return reviver;
    }

    /**
     * False for a volume whose named copies are all shut out, while its last record has one that is not. Only the
     * operator can know whether that has every write, and a stand-in would hand the volume to an empty server at `unbar`.
     */
    public boolean admits(Image image, Copies copies, boolean lost) {
        String other = image.record().secondary();
        boolean undecided = other != null
                && copies.primary().equals(image.record().primary())
                && operator.fromRoster(
                        roster -> copies.servers().stream().allMatch(roster::shutOut) && !roster.shutOut(other));
        if (undecided && (lost || !isAlive(image))) {
            problems.put(
                    image.name(),
                    "its primary " + copies.primary() + " is barred or removed. With --copies, name " + other
                            + " if that has every write, or else " + Names.standInFor(copies.primary()));
        }
        return !undecided;
    }

    /** Counts it as existing if it is. */
    private boolean isAlive(Image image) {
        boolean alive = operator.connection.<Boolean>await(done -> check(image, done));
        existed += alive ? 1 : 0;
        return alive;
    }

    /** Tells whether it answered. A run that was killed may have left it with a stand-in, and told nobody. */
    private void check(Image image, Consumer<Boolean> done) {
        volumes.submit(image.name(), Request.of(Transaction.READ, READ_TIMEOUT_NS), read -> {
            if (read instanceof Outcome.Answered answered) {
                VolumeRecord record = answered.result().record();
                noteStandIn(image.name(), record.primary(), notes);
                if (answered.state().cell() != image.cell()) {
                    checkStranger(image, record, answered.state().keys());
                }
            }
            done.accept(read instanceof Outcome.Answered);
        });
    }

    /** If the operator trusts the backup's record, one with that and its keys contradicts nothing. */
    private void checkStranger(Image image, VolumeRecord record, Keys keys) {
        Copies copies = planned.get(image.name());
        boolean belowPlan = copies != null && record.epoch() < copies.lastEpoch();
        if (copies != null && copies.trusted() && record.equals(image.record()) && keys.equals(image.keys())) {
            notes.add(
                    "made anew: " + image.name()
                            + " has the backup's record and keys, but is another volume. Unless the old one never changed again, delete it and run this again");
        } else if (belowPlan || record.epoch() <= image.record().epoch()) {
            problems.put(
                    image.name(), "another volume of this name uses its epochs again; delete that, and run this again");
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
        images.add(image);
        planned.put(image.name(), copies);
        batch.add(new NewVolume(image.name(), copies.primary(), copies.secondary(), era.firstEpoch(), heritage));
        if (batch.size() >= (replaces == null ? BATCH : Heritage.MAX_REPLACEMENTS)) {
            flush();
        }
    }

    /** Keeps names that the backup lacks from their old epochs, even if their creator's roster has missed this run. */
    public void bindCreations() {
        if (operator.protocol() < Protocol.V4) {
            return;
        }
        int shards = operator.fromRoster(Shards::count);
        int missed = operator.connection.<Integer>await(
                done -> volumes.catalog().beginEra(shards, era.firstEpoch(), ERA_TIMEOUT_NS, done::accept));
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
                batch.stream().map(volume -> withoutBarred(volume, roster)).toList());
        operator.connection.<Boolean>await(done -> creator.createAll(
                allowed,
                Creator.Share.ALL,
                (at, creation) -> ended(allowed.get(at), images.get(at), creation),
                () -> done.accept(true)));
        BiConsumer<Image, Runnable> check = (image, next) -> check(image, answered -> {
            if (!answered) {
                problems.put(image.name(), "it exists, but did not say whether it has a copy");
            }
            next.run();
        });
        operator.connection.<Boolean>await(
                done -> BoundedWork.over(doubtful, READS_AT_ONCE, check, () -> done.accept(true)));
        doubtful.clear();
        images.clear();
        planned.clear();
        batch.clear();
    }

    private void ended(NewVolume volume, Image image, Creation creation) {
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
            existed++;
            if (Names.isStandIn(volume.primary()) || route.cell() != image.cell()) {
                doubtful.add(image);
            }
        }
    }
}
