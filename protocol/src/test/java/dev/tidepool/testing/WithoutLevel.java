package dev.tidepool.testing;

import dev.tidepool.env.Network;
import dev.tidepool.wire.WireWriter;

/** Sends requests as 0.6.0 does, with no level after the priority. */
public record WithoutLevel(Network network) implements Network {
    @Override
    public void send(int node, byte[] request) {
        var old = new WireWriter().int8(request[0]).int8(request[1] & 0x7f);
        network.send(node, old.raw(request, 3, request.length - 3).toArray());
    }

    @Override
    public void onRequest(RequestListener listener) {
        network.onRequest(listener);
    }

    @Override
    public void onReply(ReplyListener listener) {
        network.onReply(listener);
    }
}
