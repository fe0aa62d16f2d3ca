package dev.tidepool.server.gateway.api;

import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.volumes.Volumes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What drives rounds for the API: a node, or an agent's client. All but the loop and the time are used only on the loop. */
public interface Backend {
    EventLoop loop();

    ClusterClock clock();

    Rpc rpc();

    Volumes volumes();

    /** Runs a caller's request, as {@link Volumes#submit} does. */
    void submit(String volume, Request request, Consumer<Outcome> done);

    void create(NewVolume volume, Request.@Nullable Key key, Consumer<Creation> done);
}
