package dev.tidepool.cli.admin;

import dev.tidepool.recovery.StopTurn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** One rollout's {@link StopTurn}, with calls that wait. */
public final class StopFence implements AutoCloseable {
    private final Connection connection;
    private final StopTurn turn;
    private Set<Integer> held = Set.of();

    public StopFence(Operator operator, long id, Path record) throws IOException {
        String description = "its record is " + record + " on " + Rescue.hostName();
        connection = operator.connection;
        turn = operator.equip((rpc, roster) -> new StopTurn(rpc, roster, id, description));
    }

    public StopTurn.Answer take(Set<Integer> step) {
        held = step;
        return connection.await(done -> turn.take(step, done));
    }

    public void leave() {
        Set<Integer> step = held;
        held = Set.of();
        connection.<Boolean>await(done -> turn.leave(step, () -> done.accept(true)));
    }

    /** The nodes stay held after this run, as its command may yet stop them. */
    public void abandon() {
        held = Set.of();
    }

    @Override
    public void close() {
        leave();
    }

    public void freeAll() {
        connection.<Boolean>await(done -> turn.freeAll(() -> done.accept(true)));
    }
}
