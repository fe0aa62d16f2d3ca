package dev.tidepool.cli.admin;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Route;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes volumes anew from their images, in a {@link NewEra}. */
public final class Reviver {
    /** Enough to keep the nodes' messages full, at no more than 32 MiB of keys. */
    private static final int BATCH = 4_096;

    /** A large restore gets one more loop after each so many. */
    private static final int BATCHES_PER_LOOP = 4;

    private final Operator operator;
    private final NewEra era;
    private final List<String> notes = new ArrayList<>();
    private final Introduction introduction;
    private final List<Order> batch = new ArrayList<>();
    private final List<Maker> makers = new ArrayList<>();

    /** For each batch under way, what tells its orders how they ended. */
    private final ArrayDeque<CompletableFuture<Runnable>> open = new ArrayDeque<>();

    private int batches;

    private record Maker(Operator operator, Creator creator) {
        Maker(Operator operator) {
            this(operator, operator.equip(Creator::new));
        }
    }

    private record Order(
            Image image,
            long cluster,
            Copies copies,
            boolean proven,
            @Nullable Wreck replaces,
            Consumer<End> ended) {}

    /** How the making of one volume ended. */
    public sealed interface End {
        /** The volume is back. */
        record Made(VolumeRecord record) implements End {}

        /** Another volume has the name, and was left alone. */
        record NameInUse() implements End {}

        /** The volume is not known to be back. */
        record Failed(String problem) implements End {}
    }

    /** What all the volumes need of the cluster, to be checked before the first is made. */
    public static final class Needs {
        private final Set<String> servers = new TreeSet<>();
        private long lastEpoch;
        private long lastStoredEpoch;

        public Needs(long lastEpoch) {
            this.lastEpoch = lastEpoch;
        }

        /** Takes in one volume, with the epoch that its backup or its survivors show. */
        public void add(Copies copies, long storedEpoch) {
            lastStoredEpoch = Math.max(lastStoredEpoch, storedEpoch);
            servers.addAll(copies.servers());
            lastEpoch = Math.max(lastEpoch, copies.lastEpoch());
        }
    }

    private Reviver(Operator operator, NewEra era, Introduction introduction) {
        this.operator = operator;
        this.era = era;
        this.introduction = introduction;
        makers.add(new Maker(operator));
    }

    /**
     * Changes nothing unless the servers are known and the clocks are good. Then it begins the era, and takes over what
     * the backup says of servers. The roster must be fresh.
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
        BackupFile.Heading heading = backup != null ? backup : BackupFile.Heading.EMPTY;
        var introduction = new Introduction(operator, heading);
        introduction.check(needs.servers);
        long lastEra = Math.max(heading.firstEpoch(), operator.setting(RosterView.FIRST_EPOCH, 1));
        NewEra.requirePlausible(needs.lastEpoch, Math.max(needs.lastStoredEpoch, lastEra));
        NewEra era = NewEra.begin(operator, past, Math.max(needs.lastEpoch, heading.firstEpoch()));
        var reviver = new Reviver(operator, era, introduction);
        if (backup != null) {
            reviver.notes.addAll(introduction.make(rosterMayBeOlder));
        }
        return reviver;
    }

    /** Takes the servers that the backup shuts out from the volumes that exist. Returns why that failed, by server. */
    public Map<String, String> handOver() {
        return introduction.handOver(notes::add);
    }

    public NewEra era() {
        return era;
    }

    /** What the operator must know of the backup's servers. */
    public List<String> notes() {
        return notes;
    }

    /**
     * {@code ended} runs by the next {@link #flush}, on the calling thread.
     *
     * @param cluster the id of the one that the image is from
     * @param proven whether claims gave the copies, and not the operator
     * @param replaces the sealed cell that has the name, or null to revive the volume only if the name is free
     */
    public void add(
            Image image, long cluster, Copies copies, boolean proven, @Nullable Wreck replaces, Consumer<End> ended) {
        batch.add(new Order(image, cluster, copies, proven, replaces, ended));
        if (batch.get(0).replaces != null && batch.size() >= Heritage.MAX_REPLACEMENTS) {
            flush();
        } else if (batch.size() >= BATCH) {
            if (batches / BATCHES_PER_LOOP >= makers.size() && makers.size() < BulkCreation.MOST_LOOPS) {
                makers.add(new Maker(operator.another()));
            }
            send(makers.size() + 1);
        }
    }

    public void flush() {
        send(0);
        while (makers.size() > 1) {
            makers.remove(1).operator.close();
        }
    }

    /** Returns once no more than so many batches are under way. */
    private void send(int mostOpen) {
        List<Order> orders = List.copyOf(batch);
        batch.clear();
        List<NewVolume> volumes = operator.fromRoster(
                roster -> orders.stream().map(order -> volumeOf(order, roster)).toList());
        var ends = new End[orders.size()];
        Runnable tell = () -> IntStream.range(0, ends.length)
                .forEach(at -> orders.get(at).ended.accept(ends[at]));
        Maker maker = makers.get(batches++ % makers.size());
        open.add(maker.operator.connection.start(done -> maker.creator.createAll(
                volumes,
                Creator.Share.ALL,
                (at, creation) -> ends[at] = endOf(volumes.get(at), creation),
                () -> done.accept(tell))));
        while (open.size() > mostOpen) {
            open.remove().join().run();
        }
    }

    /** Barred servers are left out as `bar` would: the volume goes to its other copy, or else to a stand-in. */
    private NewVolume volumeOf(Order order, RosterView roster) {
        Image image = order.image;
        Copies copies = order.copies;
        List<String> left = copies.servers().stream()
                .filter(server -> !roster.shutOut(server))
                .toList();
        String primary = left.isEmpty() ? Names.standInFor(copies.primary()) : left.get(0);
        String secondary = left.size() > 1 ? left.get(1) : null;
        List<RestoredFrom.Origin> origins =
                RestoredFrom.originsAfter(new RestoredFrom.Origin(order.cluster, image.cell()), image.keys());
        Keys keys = RevivedKeys.of(
                image.keys(),
                copies.firstEpoch(),
                new RestoredFrom(
                        era.firstEpoch(),
                        copies.lastEpoch(),
                        order.proven,
                        origins,
                        secondary == null ? 0 : Names.hash(secondary),
                        primary));
        Heritage heritage = order.replaces == null
                ? Heritage.restored(keys, era.nowUs())
                : order.replaces.heritage(image.withKeys(keys), era.nowUs());
        return new NewVolume(image.name(), primary, secondary, era.firstEpoch(), heritage);
    }

    private static End endOf(NewVolume volume, Creation creation) {
        Route route = creation.route();
        if (route == null) {
            return new End.Failed(creation.problem());
        }
        if (route.cell() == volume.heritage().replaces()) {
            return new End.Failed("the catalog still names its old cell");
        }
        if (creation.status() == Creation.Status.CREATED) {
            return new End.Made(Objects.requireNonNull(route.record()));
        }
        return creation.problem().isEmpty() ? new End.NameInUse() : new End.Failed(creation.problem());
    }
}
