package dev.tidepool.cli.admin;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.recovery.Erasure;
import dev.tidepool.recovery.RollCall;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.Words;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Deletes a volume without its cell's consent. The name is freed last, so that no cell answers for a free name. */
public final class ForcedDeletion {
    private final Operator operator;
    private final CatalogClient catalog;
    private final RollCall nodes;
    private final long timeoutNs;

    /** The timeout is for each question to the catalog. */
    public ForcedDeletion(Operator operator, Duration timeout) {
        this.operator = operator;
        timeoutNs = Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
        operator.fetchRoster();
        catalog = operator.volumes().catalog();
        nodes = operator.equip(RollCall::new);
    }

    /** False if there is no such volume. */
    public boolean delete(String name) throws InterruptedException {
        operator.requireSupportedLevel();
        Entries before = operator.connection
                .<CatalogReply<Entries>>await(
                        done -> catalog.lookUp(List.of(name), true, Priority.CLIENT, timeoutNs, done))
                .answer();
        if (before == null) {
            throw unchanged("the catalog did not answer");
        }
        CatalogEntry entry = before.first();
        if (entry.location() != null) {
            bury(erase(name, entry));
        }
        return entry.location() != null;
    }

    private Amendment.Bury erase(String name, CatalogEntry entry) throws InterruptedException {
        var erasure = new Erasure(nodes, entry.cell());
        operator.connection.awaitEnd(erasure::look);
        if (!silent().isEmpty()) {
            throw unchanged("no answer from " + Words.some(silent())
                    + ". The cell may be on any node, so start or remove each");
        }
        // Nothing that the cell shows is sure to be its last epoch, so the name goes on as after a recovery.
        NewEra after = NewEra.draw(operator, NewEra.Past.byThisMachine(), Math.max(entry.epoch(), erasure.lastEpoch()));
        if (!operator.connection.<Boolean>await(erasure::erase) || !silent().isEmpty()) {
            throw unfinished(silent().isEmpty() ? "its cell kept moving" : "no answer from " + Words.some(silent()));
        }
        return new Amendment.Bury(name, entry.cell(), after.firstEpoch(), Math.max(after.nowUs(), erasure.lastStamp()));
    }

    private void bury(Amendment.Bury burial) {
        Entries after = operator.connection
                .<CatalogReply<Entries>>await(done -> catalog.amend(List.of(burial), Priority.CLIENT, timeoutNs, done))
                .answer();
        if (after == null || after.full()) {
            throw unfinished("the catalog did not confirm that the name is free");
        }
        if (after.first().location() != null
                && VolumeIdentity.isSame(after.first().cell(), burial.cell())) {
            throw unfinished("the volume was recovered meanwhile");
        }
    }

    private List<String> silent() {
        return operator.fromRoster(roster -> nodes.silentNodes());
    }

    private static CommandFailure unchanged(String why) {
        return new CommandFailure(Exit.NOT_APPLIED, why + "; nothing was changed");
    }

    private static CommandFailure unfinished(String why) {
        return new CommandFailure(Exit.UNKNOWN, "the deletion is not finished: " + why + "; run this again");
    }
}
