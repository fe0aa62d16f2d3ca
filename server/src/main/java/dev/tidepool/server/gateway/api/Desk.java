package dev.tidepool.server.gateway.api;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs orders through a node's own driver. Only on the node's loop. */
final class Desk {
    private final Node node;
    private final Creator creator;

    Desk(Node node) {
        this.node = node;
        this.creator = new Creator(node.rpc(), node.roster().view());
    }

    void create(NewVolume volume, Request.@Nullable Key key, BiConsumer<Creation, @Nullable VolumeRecord> done) {
        Runnable create = () -> creator.create(
                volume,
                key,
                creation -> done.accept(
                        creation,
                        creation.route() == null ? null : creation.route().record()));
        node.roster().servers().learn(volume.servers(), create);
    }

    void submit(String volume, Request request, Consumer<Outcome> done) {
        long deadlineNs = nowNs() + request.timeoutNs();
        node.volumes().submit(volume, request, outcome -> {
            boolean forgotten =
                    outcome instanceof Outcome.Unknown unknown && unknown.reason() == Outcome.Reason.FORGOTTEN;
            if (forgotten && request.action() instanceof Action.Promote) {
                // Else a busy primary, or one with a fast clock, would keep its peer's key too old for ever. An epoch
                // ends only once, so asking afresh cannot promote twice. A refusal says nothing of the earlier tries.
                Request afresh = Request.of(request.action(), Math.max(0, deadlineNs - nowNs()));
                node.volumes().submit(volume, afresh, again -> done.accept(granted(again) ? again : outcome));
            } else {
                done.accept(outcome);
            }
        });
    }

    private static boolean granted(Outcome outcome) {
        return outcome instanceof Outcome.Answered answered && answered.result().verdict() == Verdict.OK;
    }

    private long nowNs() {
        return node.rpc().scheduler().nowNs();
    }
}
