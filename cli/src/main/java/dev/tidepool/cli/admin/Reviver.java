package dev.tidepool.cli.admin;

import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Route;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
    public record Copies(String primary, @Nullable String secondary) {}

    public Reviver(Operator operator, NewEra era) {
        this.operator = operator;
        this.era = era;
        creator = operator.equip(Creator::new);
    }

    /** Adds the servers that the cluster lacks. Those that it knows stay where they are. */
    public void introduce(Map<String, Site> servers) {
        var change = new RosterChange();
        List<String> missing = operator.fromRoster(roster -> servers.keySet().stream()
                .filter(name -> roster.server(name) == null)
                .toList());
        missing.forEach(name -> change.addServer(name, Objects.requireNonNull(servers.get(name))));
        if (!missing.isEmpty()) {
            operator.change(change);
        }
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

    private void flush() {
        operator.connection.<Boolean>await(
                done -> creator.createAll(batch, Creator.Share.ALL, this::ended, () -> done.accept(true)));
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
