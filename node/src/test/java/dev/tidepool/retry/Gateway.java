package dev.tidepool.retry;

import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A simulated node, as the taker of keyed requests. */
public record Gateway(Node node) implements KeyedRequests.Means {
    @Override
    public ClusterClock clock() {
        return node.clock();
    }

    @Override
    public Rpc rpc() {
        return node.rpc();
    }

    @Override
    public Volumes volumes() {
        return node.callers();
    }

    @Override
    public void submit(String volume, Request request, Consumer<Outcome> done) {
        node.submit(volume, request, done);
    }

    @Override
    public void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Creation> done) {
        var creator = new Creator(node.rpc(), node.roster().view());
        node.roster().servers().learn(volume.servers(), () -> creator.create(volume, key, timeoutNs, done));
    }
}
