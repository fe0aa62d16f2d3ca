package dev.tidepool.server;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.node.Node;
import dev.tidepool.transport.Transport;
import org.slf4j.Logger;

/**
 * Says why a node that has started takes no part. It must not exit for these causes, as they pass by themselves when
 * the cluster is founded, or the network or the name server is back.
 */
final class ReachabilityLog {

    private final Node node;
    private final Transport transport;
    private final Logger log;

    private ReachabilityLog(Node node, Transport transport, Logger log) {
        this.node = node;
        this.transport = transport;
        this.log = log;
    }

    static void follow(Node node, Transport transport, Logger log) {
        transport.loop().after(Timeouts.PATIENT_NS, new ReachabilityLog(node, transport, log)::look);
    }

    private void look() {
        transport.loop().after(Pauses.REPORT_AGAIN_NS, this::look);
        transport.obstacles().forEach(log::warn);
        if (!node.roster().ready()) {
            log.warn(
                    "No roster yet: the cluster is not founded, no seed is in reach over UDP, or the cluster file is of"
                            + " another cluster or has old keys. Packets: {}",
                    transport.traffic());
        } else if (node.health().cutOff()
                || node.health().diagnosis(node.roster().self().id()).silent()) {
            log.warn(
                    "This node and the others do not reach each other: check that UDP to {} arrives at {}, and that"
                            + " the cluster file has the current keys. Packets: {}",
                    node.roster().self().address(),
                    transport.localAddress(),
                    transport.traffic());
        }
    }
}
