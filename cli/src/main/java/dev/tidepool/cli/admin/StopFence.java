package dev.tidepool.cli.admin;

import dev.tidepool.recovery.StopTurn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** One rollout's {@link StopTurn}, with calls that wait. */
public final class StopFence implements AutoCloseable {
    private final Connection connection;
    private final StopTurn turn;
    private Set<Integer> held = Set.of();
    private boolean posted;

    public StopFence(Operator operator, long id, Path record) throws IOException {
        String description = "its record is " + record + " on " + Rescue.hostName();
        connection = operator.connection;
        turn = operator.equip((rpc, roster) -> new StopTurn(rpc, roster, id, description));
    }

    public StopTurn.Answer take(Set<Integer> step) {
        StopTurn.Answer answer = connection.await(done -> turn.take(step, done));
        held = answer.added();
        return answer;
    }

    public StopTurn.Answer postNotice() {
        posted = true;
        return connection.await(turn::postNotice);
    }

    public List<Integer> inherited() {
        return connection.await(turn::inherited);
    }

    public void leave() {
        Set<Integer> step = held;
        held = Set.of();
        connection.awaitEnd(done -> turn.leave(step, done));
        if (posted) {
            withdrawNotice();
        }
    }

    /** Also one that an earlier run has left. */
    public void withdrawNotice() {
        posted = false;
        connection.awaitEnd(turn::withdrawNotice);
    }

    /** From now on only their restart frees the nodes, whatever becomes of this run. */
    public void keepUntilRestart() {
        held = Set.of();
    }

    @Override
    public void close() {
        leave();
    }

    public void freeAll() {
        connection.awaitEnd(turn::freeAll);
    }
}
