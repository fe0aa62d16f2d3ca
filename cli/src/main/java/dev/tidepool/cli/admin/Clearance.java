package dev.tidepool.cli.admin;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Route;
import dev.tidepool.inventory.Succession;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Takes barred and removed servers out of the living cells that a recovery meets, as `bar` would have. */
public final class Clearance {
    private static final int VOLUMES_AT_ONCE = 64;

    private final Operator operator;
    private final Volumes volumes;
    private final Succession succession;
    private final Map<String, Optional<VolumeRecord>> ended = new TreeMap<>();

    public Clearance(Operator operator) {
        this.operator = operator;
        volumes = operator.volumes();
        succession = operator.fromRoster(roster -> {
            volumes.admitStandIns();
            return new Succession(volumes, roster::shutOut);
        });
    }

    /** For cells that the catalog is yet to name. Returns whether all of them are clear. */
    boolean clearCells(List<Wreck> living) {
        List<String> names = operator.fromRoster(roster -> {
            ShutOuts shutOuts = ShutOuts.of(roster);
            List<Route> routes = living.stream()
                    .filter(cell -> shutOuts.touch(cell.image().record())
                            || shutOuts.touch(
                                    Objects.requireNonNull(cell.newest()).record()))
                    .map(cell -> new Route(
                            cell.name(), Objects.requireNonNull(cell.newest()).location(), null))
                    .toList();
            routes.forEach(volumes::hold);
            return routes.stream().map(Route::name).toList();
        });
        clear(names);
        return names.stream()
                .allMatch(name -> ended.getOrDefault(name, Optional.empty()).isPresent());
    }

    public void clear(List<String> names) {
        if (names.isEmpty()) {
            return;
        }
        operator.connection.awaitEnd(done -> BoundedWork.over(
                names,
                VOLUMES_AT_ONCE,
                (name, then) -> succession.clear(name, record -> {
                    ended.put(name, record);
                    then.run();
                }),
                done));
    }

    public boolean isComplete() {
        return ended.values().stream().allMatch(Optional::isPresent);
    }

    /** One line for each volume. */
    public List<String> notes() {
        return ended.entrySet().stream()
                .map(volume -> volume.getValue()
                        .map(record -> "kept from barred and removed servers: " + volume.getKey()
                                + ", whose primary is " + record.primary())
                        .orElse("not handed over: " + volume.getKey()
                                + " may name a barred or removed server; run this again once its cell has a quorum"))
                .toList();
    }
}
