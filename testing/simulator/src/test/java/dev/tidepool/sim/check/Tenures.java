package dev.tidepool.sim.check;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which cells have had each name, by the catalog's decisions. */
public final class Tenures {
    private final Chronicle chronicle;
    private final Map<String, List<Long>> cellsByName = new LinkedHashMap<>();
    private final List<Consumer<CellState>> listeners = new ArrayList<>();

    public Tenures(World world, Chronicle chronicle) {
        this.chronicle = chronicle;
        chronicle.listen((before, value, after) -> {
            if (after.isSystem()) {
                after.keys()
                        .forEach(
                                (name, entry) -> note(CatalogEntry.decode(entry).location()));
            }
        });
        onNamed(first -> {
            if (cells(first.name()).size() > 1) {
                world.reach("creation: a name was used again");
            }
        });
    }

    /** The listener gets the first state of each cell that wins its name. */
    void onNamed(Consumer<CellState> listener) {
        listeners.add(listener);
    }

    private void note(@Nullable Location location) {
        if (location != null) {
            CellState first = chronicle.states(location.cell()).get(0);
            if (!cells(first.name()).contains(first.cell())) {
                cellsByName
                        .computeIfAbsent(first.name(), name -> new ArrayList<>())
                        .add(first.cell());
                listeners.forEach(listener -> listener.accept(first));
            }
        }
    }

    /** The oldest first. */
    List<Long> cells(String name) {
        return cellsByName.getOrDefault(name, List.of());
    }

    /** Of a name that has had a volume. It may be a deleted one's. */
    public CellState newest(String name) {
        List<Long> cells = cells(name);
        return chronicle.newest(cells.get(cells.size() - 1));
    }

    /** The newest state of each volume that exists. */
    Stream<CellState> living() {
        return cellsByName.keySet().stream().map(this::newest).filter(state -> !state.deleted());
    }

    /** This state, and all that its name has had since. */
    Stream<CellState> since(CellState start) {
        return cells(start.name()).stream()
                .dropWhile(cell -> cell != start.cell())
                .flatMap(cell -> chronicle.states(cell).stream().skip(cell == start.cell() ? start.slot() : 0));
    }
}
