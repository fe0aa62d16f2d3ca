package dev.tidepool.creation;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Function;

/** The message in which states are handed to a node. A recovery has one of its own, which a node can refuse. */
public record Installer<Q extends Writable>(Method<Q, Install.Report> method, Function<List<CellState>, Q> pack) {
    public static final Installer<Install> PLAIN = new Installer<>(Consensus.INSTALL, Install::new);
}
