package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.VolumeMaker;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Request;
import dev.tidepool.retry.SavedReceipts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.store.Table;
import dev.tidepool.supervisor.Saved;
import dev.tidepool.supervisor.SavedStates;
import dev.tidepool.supervisor.VolumeFolders;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What samples hold from 0.8.0 on: receipts that large reads have pushed out, a reader's revocation beside a server of
 * its name, and a supervisor's whole state with its counts.
 */
final class FormsOf08 {
    static final String VOLUME = "read-much";

    private static final String AGENT = "agent-with-counts";
    private static final String READER = "s1";
    private static final int SWAPS = 10;
    private static final long FIRST_ID = 100;
    private static final Bytes KEY = Bytes.utf8("large");
    private static final Saved SAVED = new Saved(
            "plain",
            new VolumeRecord(7, "s2", null),
            null,
            1,
            false,
            42,
            null,
            "s1",
            1 << 30,
            true,
            6,
            true,
            true,
            41,
            5);

    private FormsOf08() {}

    static boolean areIn(Path folder) {
        return Files.exists(folder.resolve(AGENT));
    }

    static void write(Path folder, Operator operator, TidepoolClient client) throws IOException {
        new VolumeMaker(operator).create(new NewVolume(VOLUME, "s1", "s2"));
        for (int number = 0; number < SWAPS; number++) {
            swap(client, number);
        }
        assertThat(new Issuer(operator).revoke(List.of(RosterView.asLabel(READER))))
                .isEmpty();
        SavedStates.saveWithCounts(new VolumeFolders(folder.resolve(AGENT)), SAVED);
    }

    /** On the node's loop, before it has heard from any other. */
    static void checkTables(NodeProcess process) {
        RosterView roster = process.node().roster().view();
        assertThat(roster.protocol()).isGreaterThanOrEqualTo(Protocol.V6);
        assertThat(roster.generationOf(RosterView.asLabel(READER))).isPositive();
        assertThat(roster.generationOf(READER)).isZero();
        var cells = new ArrayList<Long>();
        process.store().scan(Table.RECEIPTS, 0, Integer.MAX_VALUE, (cell, row) -> cells.add(cell));
        assertThat(cells).hasSize(1);
        // The state has long dropped the first swap's receipt.
        assertThat(SavedReceipts.find(process.node().replicas(), process.store(), cells.get(0), FIRST_ID))
                .isEqualTo(new Result(Verdict.OK, new VolumeRecord(1, "s1", "s2"), List.of(Bytes.EMPTY)));
    }

    static void checkFiles(Path folder) throws IOException {
        var folders = new VolumeFolders(folder.resolve(AGENT));
        assertThat(folders.all(damage -> {})).containsExactly(SAVED);
        SavedStates.checkCounts(folders, SAVED.volume());
    }

    /** Reads the large value that the one before wrote. */
    private static void swap(TidepoolClient client, int number) {
        var action = new Transaction(List.of(), List.of(KEY), List.of(new Transaction.Write(KEY, valueOf(number))));
        var key = new Request.Key(FIRST_ID + number, 2_000 + number);
        var reply = new CompletableFuture<Reply>();
        ClientInternals.submit(
                client, VOLUME, new Request(action, Priority.CLIENT, WriteSample.TIMEOUT_NS, key), reply::complete);
        assertThat(reply.join()).isInstanceOf(Reply.Ok.class);
    }

    private static Bytes valueOf(int number) {
        return Bytes.utf8(number + "x".repeat(7_000));
    }
}
