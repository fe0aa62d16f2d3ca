package dev.tidepool.server.faults;

import dev.tidepool.env.Network;
import dev.tidepool.rpc.Method;

/** A node's network that, while a fault board says so, loses every request to the control plane. */
public record Headless(Network network, FaultBoard board) implements Network {
    @Override
    public void send(int node, byte[] request) {
        network.send(node, request);
    }

    @Override
    public void onRequest(RequestListener listener) {
        network.onRequest((caller, request) -> {
            if (!Method.isForControlPlane(request) || !board.controlStopped()) {
                listener.heard(caller, request);
            }
        });
    }

    @Override
    public void onReply(ReplyListener listener) {
        network.onReply(listener);
    }
}
