package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.roster.Kind.Server;
import dev.tidepool.roster.Kind.Setting;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Typed look-ups in one party's copy of the roster. It follows the copy, and belongs to that party's thread. */
public final class RosterView {
    /** With a node's id, the setting that has the address of its API, unless that is the node's own. */
    static final String API_PREFIX = "api.";

    public static final int MAX_NODES = 3_000;
    public static final int MAX_SHARDS = 16_384;

    /** Keeps the largest bucket, with the longest names, well within one message. */
    public static final int MAX_SERVERS = 500_000;

    /** With a number from 0, the setting that holds one ring of the bands. */
    public static final String BAND_PREFIX = "band.";

    /** The setting that is {@code true} while an operator has stopped repair. */
    public static final String REPAIR_STOPPED = "repair.stopped";

    /** The setting for how long repair waits for a silent rack or zone. */
    public static final String HOLD_SECONDS = "repair.hold-seconds";

    /** The setting that a restore or recovery leaves, as the last epochs of some names may be lost. */
    public static final String FIRST_EPOCH = "volumes.first-epoch";

    /** The setting that is {@code true} while an operator keeps the protocol level from rising. */
    static final String UPGRADE_HELD = "upgrade.held";

    static final String UNCONFIRMED = "unconfirmed";

    /** It names the level, so that it says nothing of the next upgrade. Level 4 takes it for no hold. */
    static final String FINISH = "finish " + Protocol.LATEST;

    /** Starts the setting that is {@code true} while a server is barred. */
    public static final String BAR_PREFIX = "server.barred.";

    /** Starts the setting that holds the lowest generation of a holder's credentials and tokens that is still good. */
    public static final String REVOKED_PREFIX = "revoked.";

    /** No name has a tab. */
    private static final String LABEL = "\t";

    private static final Pattern BAR_SETTING = Pattern.compile(Pattern.quote(BAR_PREFIX) + "[0-9a-f]{1,16}");
    private static final Pattern VERSION_SETTING =
            Pattern.compile(Pattern.quote(NodeVersion.SETTING_PREFIX) + "[0-9]{1,10}");

    final Ledger ledger;
    final List<RosterListener> listeners = new ArrayList<>();
    final NavigableMap<String, Renaming> renamings = new TreeMap<>();

    // Nodes are looked up all the time, so they are kept decoded. Everything else stays packed.
    private final Map<Integer, NodeInfo> nodes = new HashMap<>();
    private final Map<Integer, NodeRole> roles = new HashMap<>();
    private final Map<Integer, NodeVersion> versions = new HashMap<>();
    private final Map<Site, Site> sites = new HashMap<>();
    // By the hashes of their names. Members ask on the way to each grant.
    private final Set<Long> barred = new HashSet<>();
    private final Set<Long> removedServers = Collections.synchronizedSet(new HashSet<>());

    /** Spares most clusters that lock on each request. */
    private volatile boolean hasRemovedServers;

    private @Nullable List<Integer> memberIds;
    private @Nullable Map<Site, Integer> serversByRack;
    private int protocol = Protocol.V1;
    private long changes;
    private long nodeChanges;

    RosterView(Ledger ledger) {
        this.ledger = ledger;
        Kind.NODE.forEach(ledger, this::apply);
        Kind.ROLE.forEach(ledger, this::apply);
        Kind.SETTING.forEach(ledger, this::apply);
        Kind.SERVER.forEach(ledger, entry -> {
            // Decoding every server would delay a node's start.
            if (Server.isRemoved(entry.value().reader())) {
                apply(entry);
            }
        });
        ledger.onChange(this::apply);
    }

    public void listen(RosterListener listener) {
        listeners.add(listener);
    }

    /** Tells of every node known now, removed ones too, and then of each that changes: all an address book needs. */
    public void followNodes(Consumer<NodeInfo> follower) {
        new TreeMap<>(nodes).values().forEach(follower);
        listen(new RosterListener() {
            @Override
            public void nodeChanged(NodeInfo node) {
                follower.accept(node);
            }
        });
    }

    /** Tells of every node that is removed, now or later. */
    public void followRemovals(IntConsumer follower) {
        IntConsumer ifRemoved = node -> {
            if (role(node) == NodeRole.REMOVED) {
                follower.accept(node);
            }
        };
        new TreeMap<>(roles).keySet().forEach(ifRemoved::accept);
        listen(new RosterListener() {
            @Override
            public void roleChanged(int node) {
                ifRemoved.accept(node);
            }
        });
    }

    /** The {@link Protocol} level that is switched on for the whole cluster. It never falls. */
    public int protocol() {
        return protocol;
    }

    /** What the node was last said to run, or null if nothing was said yet. */
    public @Nullable NodeVersion version(int node) {
        return versions.get(node);
    }

    /** Whether the node is known to run a program that lacks the level that is on. */
    public boolean outdated(int node) {
        NodeVersion version = versions.get(node);
        return version != null && version.protocol() < protocol;
    }

    public boolean upgradeHeld() {
        return upgradeHoldConfirmed() || UNCONFIRMED.equals(setting(UPGRADE_HELD));
    }

    /** Whether an operator has asked for this program's level. */
    public boolean upgradeAsked() {
        return FINISH.equals(setting(UPGRADE_HELD));
    }

    /** Whether the hold is known to have come before any rise of the level. */
    public boolean upgradeHoldConfirmed() {
        return Boolean.parseBoolean(setting(UPGRADE_HELD));
    }

    /** Rises with every change. */
    public long changes() {
        return changes;
    }

    /** Rises when a node's labels, address or role change: the time to rebuild what is derived from {@link #nodes}. */
    public long nodeChanges() {
        return nodeChanges;
    }

    /** Finds removed nodes too. */
    public @Nullable NodeInfo node(int id) {
        return nodes.get(id);
    }

    public @Nullable NodeInfo node(String name) {
        NodeInfo node = nodes.get(NodeInfo.idOf(name));
        return node != null && node.name().equals(name) ? node : null;
    }

    /** The node must be listed, but may be removed. */
    public String nameOf(int node) {
        return Objects.requireNonNull(node(node)).name();
    }

    /** Whether the node is listed, and not removed. */
    public boolean isMember(int node) {
        return nodes.containsKey(node) && role(node) != NodeRole.REMOVED;
    }

    /** The ids of the nodes that are not removed, in ascending order. */
    public List<Integer> nodeIds() {
        if (memberIds == null) {
            memberIds = nodes.keySet().stream().filter(this::isMember).sorted().toList();
        }
        return memberIds;
    }

    /** A new list of the nodes that are not removed, in order of id. */
    public List<NodeInfo> nodes() {
        return nodeIds().stream()
                .map(id -> Objects.requireNonNull(nodes.get(id)))
                .toList();
    }

    public List<String> removedNodes() {
        return nodes.values().stream()
                .filter(node -> role(node.id()) == NodeRole.REMOVED)
                .map(NodeInfo::name)
                .sorted()
                .toList();
    }

    public NodeRole role(int node) {
        return roles.getOrDefault(node, NodeRole.ACTIVE);
    }

    /** The incarnation that the node last announced, or 0 if it has not run yet. */
    public int incarnation(int node) {
        Integer incarnation = read(Kind.INCARNATION.key(node), WireReader::int32);
        return incarnation == null ? 0 : incarnation;
    }

    /** Whether an earlier incarnation had the node's name. If the later one is a clone, it may run on beyond a cut. */
    public boolean mayHaveTwin(int node) {
        return run(node) > 1;
    }

    /** Rises whenever another incarnation takes the node's name. */
    public long run(int node) {
        return ledger.version(Kind.INCARNATION.key(node));
    }

    public @Nullable Site server(String name) {
        Server server = read(Kind.SERVER.key(name), Server::read);
        return server != null && server.name().equals(name) && server.site() != null ? renamed(server.site()) : null;
    }

    /** What the rack is called now. Every label that this view gives has been through it. */
    public Site renamed(Site written) {
        Site site = written;
        // A row may have its zone's new name beside a name that the rack lost earlier.
        for (Renaming renaming : renamings.descendingMap().values()) {
            site = renaming.inFormerZone(site);
        }
        for (Renaming renaming : renamings.values()) {
            site = renaming.apply(site);
        }
        return site;
    }

    /** The {@code host:port} of the server's supervisor. */
    public @Nullable String address(String server) {
        return setting(ServerAddress.setting(server));
    }

    public Cordon cordon(String server) {
        String value = setting(Cordon.setting(server));
        return Cordon.ALL.stream()
                .filter(each -> each.name().equals(value))
                .findAny()
                .orElse(Cordon.NONE);
    }

    /** Whether an operator has shut the server out. */
    public boolean barred(String server) {
        return !barred.isEmpty() && barred.contains(Names.hash(server));
    }

    /** Whether the server is barred or removed. Members grant it nothing, and nobody may hand it a volume. */
    public boolean shutOut(String server) {
        return barred(server) || removed(server);
    }

    /** Whether the cluster once had the server, and has not got it back. */
    public boolean removed(String server) {
        return hasRemovedServers && removed(Names.hash(server));
    }

    /** By the hash of its name. Any thread may ask. */
    public boolean removed(long server) {
        return hasRemovedServers && removedServers.contains(server);
    }

    /** The generation in which to issue the holder's credentials and tokens now. */
    public long generationOf(String holder) {
        return Math.max(number(revokedSetting(holder), 0), number(revokedSetting(nameIn(holder)), 0));
    }

    /**
     * The holder that stands for the readers and backups of that name, but not for a server that has taken it since.
     * Revoking the bare name ends all three.
     */
    public static String asLabel(String name) {
        return LABEL + name;
    }

    /** Undoes {@link #asLabel}, and leaves any other holder as it is. */
    public static String nameIn(String holder) {
        return holder.startsWith(LABEL) ? holder.substring(LABEL.length()) : holder;
    }

    /** The hash under which a {@linkplain #asLabel label} is revoked. A credential has only the hash of its name. */
    public static long labelHash(long nameHash) {
        return ~nameHash;
    }

    static String revokedSetting(String holder) {
        long hash = Names.hash(nameIn(holder));
        return REVOKED_PREFIX + Long.toHexString(holder.startsWith(LABEL) ? labelHash(hash) : hash);
    }

    /** Whether the server exists, or did until it was removed. */
    public boolean hasHeardOf(String server) {
        return server(server) != null || removed(server);
    }

    /** By its hash, as a setting's name can be no longer than a server's. */
    static String barSetting(String server) {
        return BAR_PREFIX + Long.toHexString(Names.hash(server));
    }

    static long barKey(String server) {
        return Kind.SETTING.key(barSetting(server));
    }

    /** A token that changes with each bar, unbar, addition and removal of the server. */
    public String serverVersion(String server) {
        // An unbar of 0.6.0 keeps the version of the bar that it lifts.
        String state =
                ledger.version(barKey(server)) + " " + barred(server) + " " + ledger.version(Kind.SERVER.key(server));
        return "v" + Long.toHexString(Names.hash(state + " " + server));
    }

    /** The name of the server whose {@link Names#hash} this is. */
    public @Nullable String serverWithHash(long hash) {
        Server server = read(Kind.SERVER.keyOfHash(hash), Server::read);
        return server != null && Names.hash(server.name()) == hash ? server.name() : null;
    }

    /** Each node, with the {@code host:port} at which it serves HTTP and gRPC. */
    public Map<NodeInfo, String> apiAddresses() {
        var addresses = new LinkedHashMap<NodeInfo, String>();
        for (NodeInfo node : nodes()) {
            String moved = setting(API_PREFIX + node.id());
            addresses.put(node, moved == null || moved.isEmpty() ? node.address() : moved);
        }
        return addresses;
    }

    /** Visits the names of the settings. */
    public void forEachSetting(Consumer<String> visitor) {
        Kind.SETTING.forEach(
                ledger,
                entry -> visitor.accept(Setting.read(entry.value().reader()).name()));
    }

    /** Those of the names that this copy has no server for. */
    public List<String> missingServers(Collection<String> names) {
        return names.stream().filter(name -> server(name) == null).toList();
    }

    public void forEachServer(BiConsumer<String, Site> visitor) {
        Kind.SERVER.forEach(ledger, entry -> {
            Server server = Server.read(entry.value().reader());
            if (server.site() != null) {
                visitor.accept(server.name(), renamed(server.site()));
            }
        });
    }

    /** A new map of all servers, in the order of their entries. */
    public Map<String, Site> servers() {
        var servers = new LinkedHashMap<String, Site>();
        forEachServer(servers::put);
        return servers;
    }

    /** The first call after a server has changed decodes them all. */
    public Map<Site, Integer> serversByRack() {
        if (serversByRack == null) {
            var counts = new HashMap<Site, Integer>();
            forEachServer((name, site) -> counts.merge(site, 1, Integer::sum));
            serversByRack = counts;
        }
        return serversByRack;
    }

    /** The racks that have a node or a storage server. */
    public Set<Site> racks() {
        var racks = new HashSet<>(serversByRack().keySet());
        nodes().forEach(node -> racks.add(node.site()));
        return racks;
    }

    public @Nullable Location shard(int shard) {
        return read(Kind.SHARD.key(shard), Location::read);
    }

    public @Nullable String setting(String name) {
        Setting setting = read(Kind.SETTING.key(name), Setting::read);
        return setting == null ? null : setting.value();
    }

    long settingVersion(String name) {
        return ledger.version(Kind.SETTING.key(name));
    }

    /** An entry that beats whatever this copy has for the setting. */
    Entry nextSetting(String name, String value) {
        return new Setting(name, value).at(settingVersion(name) + 1);
    }

    /** A setting that is a whole number, or {@code otherwise} if it is not set to one. */
    public long number(String name, long otherwise) {
        String value = setting(name);
        return value != null && value.matches("[0-9]{1,18}") ? Long.parseLong(value) : otherwise;
    }

    public Standings standings(int node) {
        return Standings.parse(setting(Standings.setting(node)));
    }

    public boolean repairStopped() {
        return Boolean.parseBoolean(setting(REPAIR_STOPPED));
    }

    <T> @Nullable T read(long key, Function<WireReader, T> reader) {
        Entry entry = ledger.get(key);
        return entry == null ? null : reader.apply(entry.value().reader());
    }

    private void apply(Entry entry) {
        changes++;
        Kind kind = Kind.of(entry);
        int number = kind.number(entry);
        switch (kind) {
            case NODE -> applyNode(NodeInfo.read(entry.value().reader()));
            case ROLE -> {
                roles.put(number, Kind.readRole(entry.value().reader()));
                membersChanged();
                tell(listener -> listener.roleChanged(number));
            }
            case INCARNATION -> tell(listener -> listener.incarnationChanged(number));
            case SHARD -> tell(listener -> listener.shardMoved(number));
            case SETTING -> applySetting(Setting.read(entry.value().reader()));
            case SERVER -> {
                Server server = Server.read(entry.value().reader());
                mark(removedServers, Names.hash(server.name()), server.site() == null);
                hasRemovedServers = !removedServers.isEmpty();
                serversByRack = null;
                tell(RosterListener::serversChanged);
            }
        }
    }

    private static void mark(Set<Long> set, long hash, boolean member) {
        if (member) {
            set.add(hash);
        } else {
            set.remove(hash);
        }
    }

    private void applySetting(Setting setting) {
        String name = setting.name();
        nodeChanges += name.startsWith(BAND_PREFIX) ? 1 : 0;
        if (VERSION_SETTING.matcher(name).matches()) {
            applyVersion((int) Long.parseLong(name.substring(NodeVersion.SETTING_PREFIX.length())), setting.value());
            return;
        }
        if (BAR_SETTING.matcher(name).matches()) {
            mark(
                    barred,
                    Long.parseUnsignedLong(name.substring(BAR_PREFIX.length()), 16),
                    Boolean.parseBoolean(setting.value()));
        }
        if (name.startsWith(Renaming.PREFIX)) {
            renamings.compute(name, (same, before) -> Renaming.parse(setting.value()));
            serversByRack = null;
            Kind.NODE.forEach(ledger, this::apply);
            tell(RosterListener::serversChanged);
        }
        if (name.equals(Protocol.SETTING) && readProtocol()) {
            tell(RosterListener::protocolRaised);
        }
        tell(listener -> listener.settingChanged(name));
    }

    private void applyVersion(int node, String text) {
        boolean wasOutdated = outdated(node);
        versions.compute(node, (same, before) -> NodeVersion.parse(text));
        if (outdated(node) != wasOutdated) {
            tell(listener -> listener.outdatedChanged(node));
        }
        NodeVersion version = versions.get(node);
        if (version != null && version.protocol() > Protocol.LATEST && readProtocol()) {
            tell(RosterListener::protocolRaised);
        }
    }

    /** Returns whether it rose. */
    private boolean readProtocol() {
        int before = protocol;
        long said = number(Protocol.SETTING, Protocol.V1);
        // A node stops at a level that it lacks, so one entry must not be enough for that.
        boolean believed =
                said <= Protocol.LATEST || versions.values().stream().anyMatch(each -> each.protocol() >= said);
        protocol = Math.max(before, believed ? (int) said : Protocol.LATEST);
        return protocol > before;
    }

    private void applyNode(NodeInfo read) {
        NodeInfo node = read.in(sites.computeIfAbsent(renamed(read.site()), Function.identity()));
        if (!node.equals(nodes.put(node.id(), node))) {
            membersChanged();
            tell(listener -> listener.nodeChanged(node));
        }
    }

    private void membersChanged() {
        memberIds = null;
        nodeChanges++;
    }

    /** By index, because a listener may add another. */
    void tell(Consumer<RosterListener> news) {
        for (int i = 0; i < listeners.size(); i++) {
            RosterListener listener = listeners.get(i);
            ledger.tell(() -> news.accept(listener));
        }
    }
}
