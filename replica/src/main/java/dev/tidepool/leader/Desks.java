package dev.tidepool.leader;

import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.LongMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that a leader has under way, by cell. */
final class Desks {
    private final LongMap<Desk> byCell = new LongMap<>();

    /** One cell's requests, the oldest first, and the route that they share. */
    record Desk(Route route, List<Job> jobs) {}

    List<Job> jobsOf(long cell) {
        Desk desk = byCell.get(cell);
        return desk == null ? List.of() : desk.jobs;
    }

    @Nullable
    Desk find(long cell) {
        return byCell.get(cell);
    }

    /** A job must be added to it at once. */
    Desk open(CellState own) {
        Desk desk = byCell.get(own.cell());
        if (desk == null) {
            desk = new Desk(new Route(own), new ArrayList<>(2));
            byCell.put(own.cell(), desk);
        }
        return desk;
    }

    void remove(long cell, Job job) {
        List<Job> jobs = jobsOf(cell);
        Invariant.check(jobs.remove(job), "a request ended twice");
        if (jobs.isEmpty()) {
            byCell.remove(cell);
        }
    }
}
