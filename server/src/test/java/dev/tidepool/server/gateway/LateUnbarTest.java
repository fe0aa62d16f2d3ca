package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LateUnbarTest extends ServedCluster {
    /** The node gets the very bytes of a new request, as when a proxy has held one up. */
    @Test
    void anUnbarThatComesAfterALaterBarLiftsNothing() {
        String bar = asListed("spare");
        assertThat(second.post("bar", bar).summary()).isEqualTo("200 ok");
        String heldUp = asListed("spare");
        assertThat(second.post("bar", bar).summary()).as("a repeat").isEqualTo("200 ok");

        assertThat(first.post("unbar", heldUp).summary()).isEqualTo("409 refused stale_version");
        assertThat(first.post("remove-server", heldUp).summary()).isEqualTo("409 refused stale_version");
        assertThat(first.post("unbar", "{'server':'spare'}").summary()).isEqualTo("400 not_applied bad_input");
        assertThat(first.get("/v1/servers").at("/servers/1/barred")).isEqualTo("true");
    }
}
