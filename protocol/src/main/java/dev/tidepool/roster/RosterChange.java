package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.env.Claims;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.Kind.Server;
import dev.tidepool.roster.Kind.Setting;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What an operator wants changed. Bad names are refused at once, with {@link IllegalArgumentException}. */
public final class RosterChange {
    private static final int MAX_SETTING_BYTES = 1_024;

    /** Left for later revocations, however wrong a clock is. */
    private static final int SPARE_GENERATIONS = 1 << 20;

    private final List<NodeInfo> nodes = new ArrayList<>();
    private final Map<String, NodeRole> roles = new LinkedHashMap<>();
    private final Map<String, Site> servers = new LinkedHashMap<>();
    private final List<String> removedServers = new ArrayList<>();
    private final Map<String, String> settings = new LinkedHashMap<>();
    private final Map<String, Long> revoked = new LinkedHashMap<>();
    private final List<Entry> shards = new ArrayList<>();
    private final Set<Long> enforced = new HashSet<>();
    private final List<Entry> adopted = new ArrayList<>();
    private boolean keepsKnownServers;
    private @Nullable Reservation reserved;
    private int protocol;
    private long firstEpoch;

    /** It leaves a listed node as it is, since only a node itself changes its labels and address. */
    public RosterChange addNode(NodeInfo node) {
        Names.check("node", node.name());
        Names.check("machine", node.machine());
        check(node.site());
        nodes.add(node);
        return this;
    }

    public RosterChange setRole(String node, NodeRole role) {
        roles.put(node, role);
        return this;
    }

    /** Also moves a server to another site. */
    public RosterChange addServer(String name, Site site) {
        if (Names.isStandIn(name)) {
            throw new IllegalArgumentException("the name " + name + " is kept for the stand-in of a barred server");
        }
        servers.put(Names.check("server", name), check(site));
        return this;
    }

    /** Says where the server's supervisor listens. */
    public RosterChange setAddress(String server, String address) {
        return set(ServerAddress.setting(server), Names.check("host", address));
    }

    public RosterChange setCordon(String server, Cordon cordon) {
        return set(Cordon.setting(server), cordon.name());
    }

    /** For a list of servers that may be old: {@link #addServer} then neither moves one nor brings a removed one back. */
    public RosterChange keepingKnownServers() {
        keepsKnownServers = true;
        return this;
    }

    private Map<String, Site> serversFor(RosterView view) {
        var wanted = new LinkedHashMap<>(servers);
        wanted.keySet().removeIf(name -> keepsKnownServers && (view.server(name) != null || view.removed(name)));
        return wanted;
    }

    /** Enforces an entry with a version of its own. It has no effect if a later one is known. */
    public void adopt(Entry entry) {
        adopted.add(entry);
        enforced.add(entry.key());
    }

    /** Also revokes it, so that adding the name again does not let the old machine in. A bar stays too. */
    public RosterChange removeServer(String name) {
        removedServers.add(Names.check("server", name));
        enforced.add(Kind.SERVER.key(name));
        return revoke(name, 0);
    }

    /** Ends all that the holder was issued so far. Its next generation is at least {@code least}. */
    public RosterChange revoke(String holder, long least) {
        revoked.put(holder, Math.min(least, Claims.MAX_GENERATION - SPARE_GENERATIONS));
        enforced.add(Kind.SETTING.key(RosterView.revokedSetting(holder)));
        return this;
    }

    public List<String> revokedHolders() {
        return List.copyOf(revoked.keySet());
    }

    /** A bar outlasts {@link #addServer}, so that loading an old list of servers does not lift it. */
    public RosterChange barServer(String name, boolean barred) {
        return enforce(RosterView.barSetting(Names.check("server", name)), Boolean.toString(barred));
    }

    /** That entry gets just the reserved version, and has no effect if a later one is known. */
    public RosterChange at(Reservation reservation) {
        reserved = reservation;
        return this;
    }

    /** It has no effect if a later generation is known. */
    public RosterChange setShard(int shard, Location location) {
        shards.add(shardEntry(shard, location));
        return this;
    }

    public RosterChange set(String setting, String value) {
        if (Bytes.utf8(value).size() > MAX_SETTING_BYTES) {
            throw new IllegalArgumentException("the value of " + setting + " is over " + MAX_SETTING_BYTES + " bytes");
        }
        settings.put(Names.check("setting", setting), value);
        return this;
    }

    /** Sets what each node applies from its own copy, so that the editor takes it to them all and not only to four. */
    public RosterChange enforce(String setting, String value) {
        enforced.add(Kind.SETTING.key(setting));
        return set(setting, value);
    }

    public RosterChange holdRepair(int seconds) {
        return set(RosterView.HOLD_SECONDS, Integer.toString(seconds));
    }

    public RosterChange raiseFirstEpoch(long epoch) {
        firstEpoch = epoch;
        return this;
    }

    public RosterChange stopRepair(boolean stopped) {
        return set(RosterView.REPAIR_STOPPED, Boolean.toString(stopped));
    }

    /** A hold that may have come too late. It keeps the level down, but no node may go back on its word. */
    public RosterChange holdUpgradeUnconfirmed() {
        return set(RosterView.UPGRADE_HELD, RosterView.UNCONFIRMED);
    }

    public RosterChange holdUpgrade(boolean held) {
        return set(RosterView.UPGRADE_HELD, Boolean.toString(held));
    }

    /** Ends a hold, and asks for this program's level, which shuts out the callers that lack it. */
    public RosterChange finishUpgrade() {
        return set(RosterView.UPGRADE_HELD, RosterView.FINISH);
    }

    /** The caller must know that every node has this level. It has no effect if a higher one is on. */
    public RosterChange raiseProtocol(int level) {
        protocol = level;
        return this;
    }

    static Entry shardEntry(int shard, Location location) {
        if (shard < 0 || shard >= RosterView.MAX_SHARDS) {
            throw new IllegalArgumentException("shards are numbered from 0 to " + (RosterView.MAX_SHARDS - 1));
        }
        return new Entry(Kind.SHARD.key(shard), location.generation(), Kind.encode(location));
    }

    /** No version beats it, so a role that was written from a stale copy cannot bring the node back. */
    static Entry removalEntry(int node) {
        return new Entry(Kind.ROLE.key(node), Entry.MAX_VERSION, Kind.encode(encoding(NodeRole.REMOVED)));
    }

    List<NodeInfo> nodes() {
        return nodes;
    }

    /** The keys of the entries that shut a server out of that roster's cluster, or let it in again. */
    Set<Long> enforcedKeys(RosterView view) {
        var keys = new HashSet<>(enforced);
        serversFor(view).keySet().stream().filter(view::removed).forEach(name -> keys.add(Kind.SERVER.key(name)));
        return keys;
    }

    /** Why this change cannot be made to that roster, or null. */
    public @Nullable String refusal(RosterView view) {
        for (String name : roles.keySet()) {
            if (view.node(name) == null
                    && nodes.stream().noneMatch(node -> node.name().equals(name))) {
                return "there is no node named " + name;
            }
            if (roles.get(name) != NodeRole.REMOVED && view.role(NodeInfo.idOf(name)) == NodeRole.REMOVED) {
                return "the node " + name + " was removed, for good";
            }
        }
        var addressed = new HashSet<>(settings.keySet());
        view.forEachSetting(addressed::add);
        addressed.removeIf(name -> !name.startsWith(ServerAddress.PREFIX));
        if (addressed.size() > ServerAddress.MAX_ADDRESSES && !servers.isEmpty()) {
            return "at most " + ServerAddress.MAX_ADDRESSES + " servers can have an address";
        }
        String conflict = Conflicts.ofNodes(view, nodes);
        conflict = conflict != null ? conflict : Conflicts.ofAddresses(view, addressesFor(view));
        return conflict != null
                ? conflict
                : Conflicts.ofServers(view, serversFor(view).keySet());
    }

    /** Those that this change would give, or bring back with a removed server. */
    private Map<String, String> addressesFor(RosterView view) {
        var addresses = new LinkedHashMap<String, String>();
        for (String server : servers.keySet()) {
            String given = settings.get(ServerAddress.setting(server));
            String known = view.address(server);
            if (given != null && (known == null || !keepsKnownServers)) {
                addresses.put(server, given);
            } else if (known != null && view.removed(server) && !keepsKnownServers) {
                addresses.put(server, known);
            }
        }
        return addresses;
    }

    /** In key order, each with a version above the one in the view. */
    List<Entry> entries(RosterView view) {
        var entries = new TreeMap<Long, Entry>();
        BiConsumer<Long, Writable> put = (key, value) -> {
            long version =
                    reserved != null && reserved.key() == key ? reserved.version() : view.ledger.version(key) + 1;
            var entry = new Entry(key, version, Kind.encode(value));
            if (entry.beats(view.ledger.get(key))) {
                entries.put(key, entry);
            }
        };
        nodes.stream()
                .filter(node -> view.node(node.id()) == null)
                .forEach(node -> put.accept(Kind.NODE.key(node.id()), node));
        roles.forEach((name, role) -> {
            int node = NodeInfo.idOf(name);
            if (role == NodeRole.REMOVED) {
                entries.put(Kind.ROLE.key(node), removalEntry(node));
            } else {
                put.accept(Kind.ROLE.key(node), encoding(role));
            }
        });
        adopted.stream()
                .filter(entry -> entry.beats(view.ledger.get(entry.key())))
                .forEach(entry -> entries.put(entry.key(), entry));
        serversFor(view).forEach((name, site) -> put.accept(Kind.SERVER.key(name), new Server(name, site)));
        removedServers.forEach(name -> put.accept(Kind.SERVER.key(name), new Server(name, null)));
        removedServers.stream()
                .filter(name -> view.cordon(name) != Cordon.NONE)
                .map(Cordon::setting)
                .forEach(name -> put.accept(Kind.SETTING.key(name), new Setting(name, Cordon.NONE.name())));
        settings.forEach((name, value) -> {
            if (!keepsKnownServers || !name.startsWith(ServerAddress.PREFIX) || view.setting(name) == null) {
                put.accept(Kind.SETTING.key(name), new Setting(name, value));
            }
        });
        revoked.forEach((holder, least) -> {
            String name = RosterView.revokedSetting(holder);
            long next = Math.max(view.generationOf(holder) + 1, least);
            // The generation is the version too, so that no merge lowers it.
            raise(entries, view, name, next, next);
        });
        if (firstEpoch > view.number(RosterView.FIRST_EPOCH, 0)) {
            // The version follows the epoch, so that of two runs at once the higher wins, as it does in the catalog.
            raise(entries, view, RosterView.FIRST_EPOCH, firstEpoch, Math.min(firstEpoch, Entry.MAX_VERSION / 2));
        }
        shards.forEach(shard -> entries.merge(shard.key(), shard, (one, other) -> one.beats(other) ? one : other));
        if (protocol > view.protocol()) {
            Entry level = Protocol.entry(protocol);
            entries.put(level.key(), level);
        }
        return List.copyOf(entries.values());
    }

    private static void raise(Map<Long, Entry> entries, RosterView view, String name, long value, long leastVersion) {
        long version = Math.max(view.settingVersion(name) + 1, leastVersion);
        entries.put(Kind.SETTING.key(name), new Setting(name, Long.toString(value)).at(version));
    }

    private static Writable encoding(NodeRole role) {
        return out -> out.varint(NodeRole.ALL.indexOf(role));
    }

    private static Site check(Site site) {
        Names.check("zone", site.zone());
        Names.check("rack", site.rack());
        return site;
    }
}
