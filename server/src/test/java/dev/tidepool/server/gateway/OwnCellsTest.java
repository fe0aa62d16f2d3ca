package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Shards;
import dev.tidepool.node.Node;
import dev.tidepool.server.NodeProcess;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OwnCellsTest extends ServedCluster {
    @Test
    void aMemberThatHasNeverServedAVolumePromotesItWithNoCatalog() throws IOException, InterruptedException {
        Gateway gateway = serve(2, Gateway.Security.PROXIED);
        while (gateway.indexedCells() == 0) {
            Thread.sleep(20);
        }
        for (int i = 0; i < cluster.nodes.size(); i++) {
            NodeProcess process = cluster.process(i);
            process.loop().runAndWait(() -> dropCatalog(process.node()));
        }
        Http member = Http.to(gateway.url()).token(operatorToken);

        assertThat(member.post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        assertThat(member.with("Tidepool-Timeout-Ms", "200")
                        .get("/v1/read?volume=other")
                        .summary())
                .isEqualTo("503 not_applied no_majority");
    }

    private static void dropCatalog(Node node) {
        for (int shard = 0; shard < Shards.count(node.roster().view()); shard++) {
            node.replicas()
                    .drop(Objects.requireNonNull(node.roster().view().shard(shard))
                            .cell());
        }
    }
}
