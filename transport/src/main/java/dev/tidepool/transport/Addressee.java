package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.transport.system.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to send a packet: who sends it, under which header and key, and to where. With the header of a
 * reply, it is the caller as a node sees it.
 */
record Addressee(Party from, Header header, SessionKey key, Endpoint to) implements Network.Caller {
    Addressee asFragment() {
        return new Addressee(from, header.asFragment(), key, to);
    }

    /** A key belongs to one session, key id and credential. */
    boolean sharesPacketWith(Addressee other) {
        return header.destination() == other.header.destination()
                && header.sender() == other.header.sender()
                && header.reply() == other.header.reply()
                && key.high() == other.key.high()
                && key.low() == other.key.low()
                && to.isSameAs(other.to);
    }

    @Override
    public long id() {
        return header.session();
    }

    @Override
    public @Nullable Claims claims() {
        return header.claims();
    }

    @Override
    public @Nullable String clientHost() {
        return header.destination() == 0 ? to.toSocketAddress().getAddress().getHostAddress() : null;
    }

    @Override
    public int keyId() {
        return header.keyId();
    }

    /** A key's id can be used again, so the keys themselves are compared. */
    @Override
    public boolean hasRetiredKey() {
        SessionKey now = from.transport.sealer.keyOf(header.session(), header.keyId(), header.claims(), key);
        return now == null || now.high() != key.high() || now.low() != key.low();
    }

    @Override
    public void reply(byte[] reply) {
        from.transport.send(this, reply);
    }
}
