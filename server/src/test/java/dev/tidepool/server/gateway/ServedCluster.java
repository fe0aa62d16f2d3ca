package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.server.InProcessCluster;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, two of them with gateways, and the volume v on east and west. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ServedCluster {
    static final String PUT = "{'volume':'v','server':'east','epoch':1,'key':'k','value':'%s'}";
    static final String PROMOTE = "{'volume':'v','server':'west','epoch':1}";

    @TempDir
    Path folder;

    InProcessCluster cluster;
    String operatorToken;
    Http first;
    Http second;
    final List<Gateway> gateways = new ArrayList<>();

    @BeforeEach
    void start() throws IOException {
        cluster = new InProcessCluster(folder);
        operatorToken = mint(Caller.Role.OPERATOR, "ops");
        first = Http.to(serve(0, Gateway.Security.PROXIED).url()).token(operatorToken);
        second = Http.to(serve(1, Gateway.Security.PROXIED).url()).token(operatorToken);
        // The founding reaches a node by gossip, and until then that node says "come back".
        while (first.post("create", "{'volume':'v','primary':'east','secondary':'west'}")
                        .json()
                        .has("reason")
                && first.get("/v1/read?volume=v").status() != 200) {
            LockSupport.parkNanos(50 * Scheduler.MS);
        }
        assertThat(second.get("/v1/read?volume=v").summary()).isEqualTo("200 ok");
        // A test that stops most nodes before their first check for bars would leave no token provable.
        for (int node = 0; node < cluster.nodes.size(); node++) {
            NodeProcess process = cluster.process(node);
            while (!process.loop().call(process.node().roster()::hasChecked)) {
                LockSupport.parkNanos(10 * Scheduler.MS);
            }
        }
    }

    @AfterEach
    void stop() {
        gateways.forEach(Gateway::close);
        cluster.close();
    }

    Gateway serve(int node, Gateway.Security security) throws IOException {
        var bind = new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0);
        var gateway =
                new Gateway(cluster.process(node), new Gateway.Config(cluster.file, bind, "127.0.0.1", security, null));
        gateways.add(gateway);
        return gateway;
    }

    String mint(Caller.Role role, String name) {
        return mint(new Caller(role, name));
    }

    String mint(Caller caller) {
        return new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys).mint(caller, tomorrow(), 0);
    }

    static Instant tomorrow() {
        return Instant.now().plus(Duration.ofDays(1));
    }

    void loseTheMajority() {
        cluster.nodes.subList(3, 7).forEach(cluster::stop);
    }

    String value() {
        return second.get("/v1/get?volume=v&key=k").at("/values/0");
    }

    /** The body of a bar, unbar or removal, with the version that the server has now. */
    String asListed(String server) {
        for (var listed : second.get("/v1/servers").json().get("servers")) {
            if (listed.get("server").asText().equals(server)) {
                return "{'server':'%s','version':'%s'}"
                        .formatted(server, listed.get("version").asText());
            }
        }
        throw new AssertionError(server + " is not listed");
    }
}
