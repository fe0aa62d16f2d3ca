package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** With a node stopped these calls would end by themselves too, seconds later, and in other words. */
class DeadlinesTest extends ServedCluster {
    @Test
    void createAndBarEndWhenTheCallersTimeIsUp() {
        Http hurried = first.with("Tidepool-Timeout-Ms", "300");
        assertThat(first.get("/v1/servers").status()).isEqualTo(200);
        cluster.stop(cluster.nodes.get(6));

        assertThat(hurried.post("create", "{'volume':'late','primary':'east'}")
                        .json()
                        .toString())
                .containsAnyOf("its time ran out", "the catalog did not answer");
        assertThat(hurried.post("bar", asListed("west")).json().toString())
                .containsAnyOf("its time ran out", "the cluster did not answer");
    }
}
