package dev.tidepool.server.agent;

import dev.tidepool.client.ClientInternals;
import dev.tidepool.env.Claims;
import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.GrpcHealth;
import dev.tidepool.server.gateway.http.RequestMetrics;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.server.monitor.Exposition;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The agent's probes and metrics. All go through the client's loop, so a stuck one gives no answer. */
final class AgentMonitor {
    private final String server;
    private final AgentSocket socket;
    private final ClientBackend backend;
    private final NodeDirectory directory;
    private final Readiness readiness;
    private final RequestMetrics requests;
    private final Map<String, Long> copyings;

    /**
     * What the agent knows of itself.
     *
     * @param reason why its server could not fail over, for programs; null if it could
     * @param credential null if it has the cluster file
     */
    private record State(
            @Nullable String reason,
            String message,
            boolean heardCluster,
            int held,
            @Nullable Claims credential) {
        Map<String, Object> fields() {
            var fields = new LinkedHashMap<String, Object>();
            fields.put("heard_cluster", heardCluster);
            fields.put("held_volumes", held);
            if (credential != null) {
                fields.put(
                        "credential_expires",
                        Instant.ofEpochSecond(credential.expirySeconds()).toString());
            }
            if (reason != null) {
                fields.put("reason", reason);
                fields.put("message", message);
            }
            return fields;
        }
    }

    /** It is built on the loop. */
    AgentMonitor(
            Caller caller,
            AgentSocket socket,
            ClientBackend backend,
            ClientInternals client,
            RequestMetrics requests,
            Map<String, Long> copyings) {
        this.copyings = copyings;
        this.server = caller.name();
        this.socket = socket;
        this.backend = backend;
        this.requests = requests;
        directory = client.loop().directory();
        readiness = new Readiness(caller, client);
    }

    Routes addTo(Routes routes) {
        routes.get(
                        "/healthz",
                        Caller.Role.NONE,
                        exchange -> exchange.ask(
                                backend.loop(), () -> state(null, ""), state -> exchange.json(Code.OK, state.fields())))
                .get(
                        "/readyz",
                        Caller.Role.NONE,
                        exchange -> check(
                                exchange,
                                state -> exchange.json(
                                        state.reason == null ? Code.OK : Code.UNAVAILABLE, state.fields())))
                .get(
                        "/metrics",
                        Caller.Role.NONE,
                        exchange -> check(
                                exchange, state -> exchange.reply(Code.OK, Exposition.CONTENT_TYPE, metrics(state))));
        new GrpcHealth(backend.loop(), done -> readiness.check(found -> done.accept(judge(found).reason == null)))
                .addTo(routes);
        return routes;
    }

    private void check(Exchange exchange, Consumer<State> answer) {
        exchange.<State>askLater(backend.loop(), done -> readiness.check(found -> done.accept(judge(found))), answer);
    }

    private State judge(Optional<Readiness.Obstacle> obstacle) {
        String lost = socket.problem();
        if (lost != null) {
            return state("socket_lost", lost);
        }
        return obstacle.map(why -> state(why.reason(), why.message())).orElseGet(() -> state(null, ""));
    }

    private State state(@Nullable String reason, String message) {
        return new State(
                reason,
                message,
                directory.loaded(),
                backend.heldVolumes(),
                backend.rpc().claims());
    }

    private byte[] metrics(State state) {
        var out = new Exposition();
        out.gauge("agent_labels", "Always 1. The label names its server.", Map.of(Labels.of("server", server), 1));
        out.flag("agent_ready", "Whether /readyz says yes.", state.reason == null);
        out.gauge(
                "agent_not_ready",
                "1 while its server could not fail over. The labels say why.",
                state.reason == null ? Map.of() : Map.of(Labels.of("server", server, "reason", state.reason), 1));
        out.gauge("agent_held_volumes", "Volumes whose locations it keeps.", state.held);
        var left = new LinkedHashMap<Labels, Long>();
        copyings.forEach((volume, bytes) -> left.put(Labels.of("volume", volume), bytes));
        out.gauge("agent_copy_left_bytes", "What each copying under way has yet to send.", left);
        if (state.credential != null) {
            out.gauge(
                    "agent_credential_expiry_seconds",
                    "When its credential expires, since 1970.",
                    state.credential.expirySeconds());
        }
        // Each histogram is 17 series, and a fleet has tens of thousands of agents.
        out.api(requests, "promote"::equals);
        return out.text();
    }
}
