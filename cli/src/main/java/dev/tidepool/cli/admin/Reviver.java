package dev.tidepool.cli.admin;

import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.driver.Route;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Makes volumes anew from their images, in a {@link NewEra}. */
public final class Reviver {
    /** Enough to keep the nodes' messages full, at no more than 32 MiB of keys. */
    private static final int BATCH = 4_096;

    private final Operator operator;
    private final NewEra era;
    private final Creator creator;
    private final List<NewVolume> batch = new ArrayList<>();
    private final Map<String, String> problems = new TreeMap<>();
    private long revived;
    private long existed;

    /**
     * How the volumes ended.
     *
     * @param problems by name, why a volume is not known to be back
     */
    public record Tally(long revived, long existed, long epoch, Map<String, String> problems) {}

    /** Who holds a volume from now on. */
    public record Copies(String primary, @Nullable String secondary) {
        public List<String> servers() {
            return secondary == null ? List.of(primary) : List.of(primary, secondary);
        }
    }

    private Reviver(Operator operator, NewEra era) {
        this.operator = operator;
        this.era = era;
        creator = operator.equip(Creator::new);
    }

    /**
     * Changes nothing unless the servers are known and the clocks are good. Then it begins the era, and takes over what
     * the backup says of servers.
     *
     * @param servers all that the volumes will name
     * @param past see {@link NewEra#begin}
     */
    public static Reviver begin(
            Operator operator, BackupFile.@Nullable Heading backup, Collection<String> servers, Instant past) {
        operator.fetchRoster();
        List<String> unknown = operator.fromRoster(roster -> roster.missingServers(servers).stream()
                .filter(server -> !Names.isStandIn(server) && !roster.removed(server))
                .filter(server -> backup == null || !backup.servers().containsKey(server))
                .map(server -> "'" + server + "'")
                .toList());
        if (!unknown.isEmpty()) {
            throw new BadInputException("there is no storage server named " + Words.some(unknown)
                    + ". Nothing was changed. Correct the plan, or run `tidepool add-servers` first");
        }
        var reviver = new Reviver(operator, NewEra.begin(operator, past));
        if (backup != null) {
            reviver.introduce(backup);
        }
        return reviver;
    }

    /** Adds the servers, bars and revocations that the cluster has never heard of. Its own word is the later one. */
    private void introduce(BackupFile.Heading backup) {
        // First and apart, as a change is not atomic, and a barred server must at no moment be merely known.
        addMissing(backup.exclusions(), RosterView::setting, RosterChange::enforce);
        addMissing(backup.servers(), RosterView::server, RosterChange::addServer);
    }

    private <V> void addMissing(
            Map<String, V> wanted, BiFunction<RosterView, String, @Nullable V> find, Addition<V> addition) {
        var missing = new TreeMap<>(wanted);
        operator.fromRoster(roster -> missing.keySet().removeIf(name -> find.apply(roster, name) != null));
        if (!missing.isEmpty()) {
            var change = new RosterChange();
            missing.forEach((name, value) -> addition.add(change, name, value));
            operator.change(change);
        }
    }

    private interface Addition<V> {
        void add(RosterChange change, String name, V value);
    }

    /** {@code replaces} is the sealed cell that has the name, or null to revive the volume only if the name is free. */
    public void add(Image image, Copies copies, @Nullable Wreck replaces) {
        Heritage heritage = replaces == null
                ? new Heritage(image.keys(), era.nowUs(), 0)
                : replaces.heritage(image.keys(), era.nowUs());
        long first = era.epochAfter(image.record().epoch());
        batch.add(new NewVolume(image.name(), copies.primary(), copies.secondary(), first, heritage));
        if (batch.size() >= (replaces == null ? BATCH : Heritage.MAX_REPLACEMENTS)) {
            flush();
        }
    }

    public Tally finish() {
        flush();
        return new Tally(revived, existed, era.firstEpoch(), problems);
    }

    /** As `bar` would have left it: with its other copy, or else with a stand-in. */
    private static NewVolume withoutBarred(NewVolume volume, RosterView roster) {
        List<String> left = volume.servers().stream()
                .filter(server -> !roster.barred(server) && !roster.removed(server))
                .toList();
        String primary = left.isEmpty() ? Names.standInFor(volume.primary()) : left.get(0);
        return new NewVolume(
                volume.name(), primary, left.size() > 1 ? left.get(1) : null, volume.leastEpoch(), volume.heritage());
    }

    private void flush() {
        List<NewVolume> allowed = operator.fromRoster(roster ->
                batch.stream().map(volume -> withoutBarred(volume, roster)).toList());
        operator.connection.<Boolean>await(
                done -> creator.createAll(allowed, Creator.Share.ALL, this::ended, () -> done.accept(true)));
        batch.clear();
    }

    private void ended(int position, Creation creation) {
        NewVolume volume = batch.get(position);
        Route route = creation.route();
        if (route == null) {
            problems.put(volume.name(), creation.problem());
        } else if (route.cell() == volume.heritage().replaces()) {
            problems.put(volume.name(), "the catalog still names its old cell");
        } else if (creation.status() == Creation.Status.CREATED) {
            revived++;
        } else {
            existed++;
        }
    }
}
