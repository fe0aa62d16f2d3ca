package dev.tidepool.volumes;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Route;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One party's routes. Those of the volumes that it holds stay; of the others, the least recently used go. */
final class RouteCache {
    private int maxOthers;

    /** A held volume stays a key while its route is unknown. */
    private final Map<String, @Nullable Route> held = new LinkedHashMap<>(2);

    private final Map<String, Route> others = new LinkedHashMap<>(2, 0.75f, true);
    /** The newest record of each held volume's earlier cells, until the route to its next cell has a later one. */
    private final Map<String, VolumeRecord> earlier = new TreeMap<>();

    private Function<String, @Nullable Route> source = name -> null;

    RouteCache(int maxOthers) {
        this.maxOthers = maxOthers;
    }

    @Nullable
    Route get(String name) {
        Route route = held.get(name);
        if (route == null) {
            route = others.get(name);
        }
        if (route == null && !held.containsKey(name)) {
            route = source.apply(name);
            if (route != null) {
                route = route.copy();
                held.put(name, route);
            }
        }
        return route;
    }

    void put(Route route) {
        if (held.containsKey(route.name())) {
            keepRecord(route.name());
            held.put(route.name(), route);
            return;
        }
        others.put(route.name(), route);
        if (others.size() > maxOthers) {
            others.remove(others.keySet().iterator().next());
        }
    }

    /** Forgets the volume's route, if it leads to this cell. */
    void drop(String name, long cell) {
        Route route = get(name);
        if (route != null && route.cell() == cell) {
            keepRecord(name);
            others.remove(name);
            held.replace(name, null);
        }
    }

    private void keepRecord(String name) {
        VolumeRecord newest = newestRecord(name);
        if (newest != null && held.containsKey(name)) {
            earlier.put(name, newest);
        }
    }

    /** Of this name, in any cell. Of two for one epoch, it is the one that came first. */
    @Nullable
    VolumeRecord newestRecord(String name) {
        Route route = get(name);
        VolumeRecord own = route == null ? null : route.record();
        VolumeRecord before = earlier.get(name);
        return before == null || (own != null && own.epoch() > before.epoch()) ? own : before;
    }

    Map<String, VolumeRecord> earlierRecords() {
        earlier.entrySet().removeIf(kept -> !kept.getValue().equals(newestRecord(kept.getKey())));
        return new TreeMap<>(earlier);
    }

    void holdEarlier(String name, VolumeRecord record) {
        hold(name);
        earlier.put(name, record);
    }

    /** For a name that is known to have no volume. */
    void forgetEarlier(String name) {
        earlier.remove(name);
    }

    void keepAtMost(int routes) {
        maxOthers = Math.min(maxOthers, routes);
    }

    void hold(String name) {
        Route route = get(name);
        others.remove(name);
        held.put(name, route);
    }

    boolean isHeld(String name) {
        return held.containsKey(name);
    }

    void release(String name) {
        earlier.remove(name);
        Route route = held.remove(name);
        if (route != null) {
            put(route);
        }
    }

    void drawOn(Function<String, @Nullable Route> source) {
        this.source = source;
    }

    void forget() {
        source = name -> null;
        others.clear();
        earlier.clear();
        held.replaceAll((name, route) -> null);
    }

    List<String> heldNames() {
        return List.copyOf(held.keySet());
    }

    List<Route> heldRoutes() {
        return held.values().stream().filter(Objects::nonNull).map(Route::copy).toList();
    }
}
