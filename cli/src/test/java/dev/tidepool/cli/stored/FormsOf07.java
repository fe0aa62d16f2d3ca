package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.VolumeMaker;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.LastBackup;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.history.ChangeLine;
import dev.tidepool.server.history.RemarkLine;
import dev.tidepool.store.Table;
import dev.tidepool.supervisor.Saved;
import dev.tidepool.supervisor.SavedStates;
import dev.tidepool.supervisor.VolumeFolders;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * What samples hold from 0.7.0 on: a rebooted node's boot, a wiped node's fill, a folded shard, a renamed rack, a
 * server's address and cordon, the time of a backup, the history, and a supervisor's state.
 */
final class FormsOf07 {
    static final String VOLUME = "refilled";

    /** The floor is one above the deleted volume's last epoch, and a new volume starts two above the floor. */
    static final long EPOCH_AFTER_FOLD = 5;

    private static final int NAMES_AT_ONCE = 500;
    private static final String SERVER = "s5";
    private static final String ADDRESS = "127.84.80.1:7500";
    private static final int REBOOTED = NodeInfo.idOf("n7");
    private static final Fill FILL = new Fill(NodeInfo.idOf("n6"), 1, 77, true);
    private static final Saved SAVED =
            new Saved("plain", new VolumeRecord(3, "s1", "s2"), "s3", 1, true, 42, new Saved.Twin("s2", 9));

    private FormsOf07() {}

    static boolean areIn(Path folder) {
        return Files.exists(folder.resolve("agent"));
    }

    static void write(Path folder, Shelf shelf, Operator operator) throws IOException {
        operator.change(new RosterChange()
                .addServer(SERVER, new Site("z", "old"))
                .setAddress(SERVER, ADDRESS)
                .setCordon(SERVER, Cordon.CORDONED));
        WriteSample.command(folder, "rename", "rack:old", "new");
        SavedStates.save(new VolumeFolders(folder.resolve("agent")), SAVED);

        // A real fill lasts only until the swap that follows it, so the members are told of a made-up one.
        long cell = Objects.requireNonNull(new VolumeMaker(operator)
                        .create(new NewVolume(VOLUME, "s1", "s2"))
                        .route())
                .cell();
        for (NodeProcess process : shelf.processes) {
            process.loop().runAndWait(() -> {
                Replicas replicas = process.node().replicas();
                ReplicaRow row = Objects.requireNonNull(replicas.row(cell));
                replicas.fills().learn(row, new Fills(row.generation(), List.of(FILL)));
            });
        }
    }

    /** Claims and buries long names in the deleted volume's shard, until that folds. No volume starts at 1 there afterwards. */
    static void fold(String deleted, Shelf shelf) {
        NodeProcess asker = shelf.processes.get(0);
        List<Integer> nodes =
                asker.loop().call(() -> asker.node().roster().view().nodeIds());
        var nowhere = new Location(Long.MAX_VALUE, 1, nodes);
        boolean folded = false;
        for (int first = 0; !folded; first += NAMES_AT_ONCE) {
            assertThat(first).as("names tried").isLessThan(10_000);
            var amendments = new ArrayList<Amendment>();
            amendments.add(new Amendment.Move(deleted, nowhere)); // It changes nothing, and shows the entry.
            for (int i = first; i < first + NAMES_AT_ONCE; i++) {
                String name = "x".repeat(120) + i;
                if (Shards.keyOf(name) % 2 == Shards.keyOf(deleted) % 2) {
                    amendments.add(new Amendment.Claim(name, 0, 1, nowhere));
                    amendments.add(new Amendment.Bury(name, nowhere.cell(), 1, 0));
                }
            }
            var reply = new CompletableFuture<CatalogReply<Entries>>();
            asker.loop()
                    .execute(() -> asker.node()
                            .volumes()
                            .catalog()
                            .claim(amendments, Priority.CLIENT, WriteSample.TIMEOUT_NS, reply::complete));
            folded = Objects.requireNonNull(reply.join().answer()).first().isFolded();
        }
    }

    /** On the node's loop, before it has heard from any other. */
    static void checkTables(NodeProcess process) {
        RosterView roster = process.node().roster().view();
        assertThat(roster.protocol()).isGreaterThanOrEqualTo(Protocol.V5);
        assertThat(roster.server(SERVER)).isEqualTo(new Site("z", "new"));
        assertThat(roster.address(SERVER)).isEqualTo(ADDRESS);
        assertThat(roster.cordon(SERVER)).isEqualTo(Cordon.CORDONED);
        assertThat(LastBackup.secondsIn(roster)).isPositive();

        Replicas replicas = process.node().replicas();
        var fills = new ArrayList<Fill>();
        var booted = new HashSet<Integer>();
        process.store().scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, bytes) -> {
            ReplicaRow row = Objects.requireNonNull(ReplicaRow.of(bytes, replicas.node()));
            fills.addAll(replicas.fills().in(row).all());
            replicas.boots().of(row.seats()).claims().forEach(claim -> booted.add(claim.node()));
        });
        assertThat(fills).containsExactly(FILL);
        assertThat(booted).contains(REBOOTED);
        if (replicas.node() == REBOOTED) {
            assertThat(process.store().size(Table.REJOINED)).isPositive();
        }
    }

    static void checkFiles(Path folder) throws IOException {
        assertThat(new VolumeFolders(folder.resolve("agent")).all(damage -> {})).containsExactly(SAVED);
        assertThat(Files.readAllLines(folder.resolve("n1/history/changes.log")))
                .map(ChangeLine::parse)
                .anyMatch(line -> line.volume().equals("failed-over") && line.epoch() == 2);
        var actions = new ArrayList<String>();
        try (var logs = Files.find(folder, 3, (path, attributes) -> path.endsWith("actions.log"))) {
            for (Path log : logs.toList()) {
                actions.addAll(Files.readAllLines(log));
            }
        }
        assertThat(actions).map(RemarkLine::parse).anyMatch(line -> line.text().contains("rename"));
    }
}
