package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.topology.Words;
import dev.tidepool.transport.Traffic.Count;
import dev.tidepool.transport.system.Datagrams;
import dev.tidepool.transport.system.Endpoint;
import dev.tidepool.transport.system.UdpSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One UDP socket on an {@link EventLoop}, shared by any number of clients and at most one node. It closes with its
 * loop. A caller opens {@linkplain PortChoice others} for nodes that it cannot reach from this one. The public methods may be called from any thread.
 */
public final class Transport {
    /** Holds a burst of several thousand small packets. Linux caps it at {@code net.core.rmem_max}. */
    public static final int SOCKET_BUFFER_BYTES = 4 << 20;

    /** About two milliseconds of reading, after which timers and queued requests get their turn. */
    private static final int PACKETS_PER_TURN = 256;

    /** Clients hear only what they asked for, and read it all before they ask for more or take silence for loss. */
    private static final int REPLIES_PER_TURN = 8_192;

    /** More in one system call gain nothing, and cost each socket memory. */
    static final int PACKETS_PER_CALL = 32;

    /** The spare bytes reveal an overlong packet, and keep each on cache lines of its own. */
    private static final int SLOT_BYTES = 1_280;

    private static final byte[] NOTHING = {};

    final Sealer sealer;
    final Inbox inbox;
    final Rejections rejections;
    final Silences silences;

    private final EventLoop loop;
    private final AddressBook addresses;
    private final Traffic traffic = new Traffic();
    private final Detours detours;
    private final Port first;

    /** Null if the port was given, since others may then rely on it. */
    private @Nullable PortChoice<Port> ports;

    /** The one that is being read. */
    private Port reading;

    private final Datagrams incoming = newBatch();
    private volatile AccessFile inUse;

    /** What parties without one of their own ask under. Null if the socket has the cluster's keys. */
    @Nullable
    Credential credential;

    volatile boolean keyRetired;

    ObjIntConsumer<Claims> onHolder = (claims, keyId) -> {};

    Runnable beforeSending = () -> {};

    private Transport(
            EventLoop loop, UdpSocket socket, InetSocketAddress bind, AccessFile cluster, AddressBook addresses) {
        this.loop = loop;
        this.addresses = addresses;
        this.sealer = new Sealer(cluster.clusterId());
        take(cluster);
        this.rejections = new Rejections(loop);
        this.silences = new Silences(loop::nowNs, socket::sendEighthsInUse, () -> traffic.add(Count.UNSENT));
        this.detours = new Detours(loop, traffic);
        this.first = new Port(socket);
        this.reading = first;
        this.inbox = new Inbox(loop, sealer, traffic, detours, first.outbox.fragments);
        if (bind.getPort() == 0) {
            ports = new PortChoice<>(loop, first, () -> openSpare(bind), port -> loop.unregister(port.socket, port));
        }
    }

    /** Binds a socket. Clients pass {@code new InetSocketAddress(0)}. Sockets may share an address book. */
    public static Transport open(EventLoop loop, InetSocketAddress bind, AccessFile cluster, AddressBook addresses)
            throws IOException {
        if (bind.isUnresolved()) {
            throw new IOException("cannot listen on " + bind.getHostString() + ": unknown host");
        }
        UdpSocket socket;
        try {
            socket = new UdpSocket(bind, SOCKET_BUFFER_BYTES);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + bind + ": " + e.getMessage(), e);
        }
        try {
            var transport = new Transport(loop, socket, bind, cluster, addresses);
            loop.register(socket, transport.first);
            return transport;
        } catch (RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    private @Nullable Port openSpare(InetSocketAddress bind) {
        try {
            var port = new Port(new UdpSocket(bind, SOCKET_BUFFER_BYTES));
            loop.register(port.socket, port);
            return port;
        } catch (IOException outOfSockets) {
            return null;
        }
    }

    static Datagrams newBatch() {
        return new Datagrams(PACKETS_PER_CALL, SLOT_BYTES);
    }

    /** A new party that only asks. */
    public Party client(@Nullable LinkFilter filter) {
        return client(filter, null);
    }

    /** The same, under a credential of its own if one is given. */
    public Party client(@Nullable LinkFilter filter, @Nullable Credential own) {
        return new Party(this, Party.CLIENT, filter, own);
    }

    /** The party that hears this socket's requests. */
    public Party node(int id, @Nullable LinkFilter filter) {
        var party = new Party(this, id, filter, null);
        loop.runAndWait(() -> {
            inbox.serve(party);
            ports = null;
        });
        return party;
    }

    /** From now on, seals with the file's credential or active key, and accepts only the file's keys. */
    public void use(AccessFile file) {
        loop.runAndWait(() -> take(file));
    }

    /** The file that it seals with now. Any thread may ask. */
    public AccessFile inUse() {
        return inUse;
    }

    /** Whether a node has proved that this socket's key is retired, and none has answered since. */
    public boolean isKeyRetired() {
        return keyRetired;
    }

    private void take(AccessFile file) {
        keyRetired = false;
        inUse = file;
        if (file instanceof CredentialFile held) {
            credential = held.credential();
        } else {
            sealer.use(((ClusterFile) file).keys());
        }
    }

    /** Tells which credentials count for {@link #quietNs}, and who hears of rejected clients. Loop thread only. */
    public void watchCallers(Predicate<Claims> isGood, BiConsumer<@Nullable Claims, InetSocketAddress> onRejection) {
        inbox.isGood = isGood;
        inbox.onRejection = onRejection;
    }

    /** The listener hears the credential and key of each request for the control plane, as idle clients send too. */
    public void watchHolders(ObjIntConsumer<Claims> listener) {
        onHolder = listener;
    }

    /** The check runs once a message's bytes are fixed, and throws to keep it from leaving. Loop thread only. */
    public void sendOnlyIf(Runnable check) {
        beforeSending = check;
    }

    /** How long no request has come under this key, at most the age of the socket. Loop thread only. */
    public long quietNs(int keyId) {
        return inbox.quietNs(keyId);
    }

    /** Why some nodes do not answer this socket, as far as it knows, in sentences. Loop thread only. */
    public List<String> obstacles() {
        var sentences = new ArrayList<>(rejections.sentences(addresses));
        List<String> unresolved = addresses.unresolved();
        if (!unresolved.isEmpty()) {
            sentences.add("The host name does not resolve for " + Words.some(unresolved) + ".");
        }
        return sentences;
    }

    public EventLoop loop() {
        return loop;
    }

    public AddressBook addresses() {
        return addresses;
    }

    public Traffic traffic() {
        return traffic;
    }

    public InetSocketAddress localAddress() {
        return first.socket.localAddress();
    }

    /** What the kernel granted of {@link #SOCKET_BUFFER_BYTES}. */
    public int receiveBufferBytes() {
        return first.socket.receiveBufferBytes();
    }

    void send(Addressee addressee, byte[] message) {
        if (message.length > Network.MAX_MESSAGE_BYTES) {
            traffic.add(Count.OVERSIZED);
        } else {
            (ports == null ? first : ports.portFor(addressee.header().destination())).outbox.add(addressee, message);
        }
    }

    /** Call it for each request. */
    void tryOtherPortIfSilent(Addressee addressee) {
        Port trial = ports == null ? null : ports.asking(addressee.header().destination());
        if (trial != null) {
            byte[] echo = PathProbe.smallEcho();
            send(addressee, echo);
            trial.outbox.add(addressee, echo);
        }
    }

    void answered(int node) {
        if (ports != null) {
            ports.answered(node, reading);
        }
        silences.answered(node);
    }

    void sendEmpty(Addressee addressee) {
        first.sender.beginBurst(1);
        first.sender.send(addressee, NOTHING, 0);
        first.sender.endBurst();
    }

    void sendRejection(Header request, Rejection cause, Endpoint source) {
        first.sender.sendRejection(request, cause, source);
    }

    private final class Port implements EventLoop.Source {
        final UdpSocket socket;
        final Sender sender;
        final Outbox outbox;

        Port(UdpSocket socket) {
            this.socket = socket;
            sender = new Sender(socket, sealer, traffic, detours, () -> beforeSending.run());
            outbox = new Outbox(sender);
        }

        @Override
        public boolean read() throws IOException {
            reading = this;
            int most = inbox.servesNode() ? PACKETS_PER_TURN : REPLIES_PER_TURN;
            for (int read = 0; read < most; read += PACKETS_PER_CALL) {
                socket.receive(incoming);
                traffic.add(Count.RECEIVED, incoming.size());
                if (incoming.size() > 0) {
                    inbox.accept(incoming);
                    loop.heardPackets(incoming.size());
                }
                if (!incoming.isFull()) {
                    return false;
                }
                if (!inbox.servesNode()) {
                    loop.pauseInReplies(PACKETS_PER_CALL);
                }
            }
            return true;
        }

        @Override
        public void flush() {
            outbox.flush();
        }

        @Override
        public void close() {
            sender.close();
            socket.close();
        }
    }
}
