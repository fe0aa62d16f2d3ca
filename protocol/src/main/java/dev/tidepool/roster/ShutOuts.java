package dev.tidepool.roster;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.Kind.Server;
import dev.tidepool.roster.Kind.Setting;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A roster's bars, revocations and removed servers, as a backup keeps them. Their versions tell whether a cluster has
 * lifted one since, or has gone back to before it, as after a restore from files.
 *
 * @param settings the bars and revocations, and the addresses of the servers' supervisors
 * @param barVersions by setting; an older backup has none
 * @param removals the version of each removed server's entry
 */
public record ShutOuts(Map<String, String> settings, Map<String, Long> barVersions, Map<String, Long> removals) {
    public static ShutOuts none() {
        return new ShutOuts(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    public static ShutOuts of(RosterView view) {
        ShutOuts found = none();
        view.forEachSetting(name -> {
            if (name.startsWith(RosterView.BAR_PREFIX)) {
                found.barVersions.put(name, view.settingVersion(name));
            } else if (!name.startsWith(RosterView.REVOKED_PREFIX) && !name.startsWith(ServerAddress.PREFIX)) {
                return;
            }
            found.settings.put(name, Objects.requireNonNull(view.setting(name)));
        });
        Kind.SERVER.forEach(view.ledger, entry -> {
            Server server = Server.read(entry.value().reader());
            if (server.site() == null) {
                found.removals.put(server.name(), entry.version());
            }
        });
        return found;
    }

    public boolean bars(String server) {
        return Boolean.parseBoolean(settings.get(RosterView.barSetting(server)));
    }

    /** The removed servers, and those of {@code known} that are barred. A bar holds only a hash of its server's name. */
    public Set<String> servers(Collection<String> known) {
        var servers = new TreeSet<>(removals.keySet());
        known.stream().filter(this::bars).forEach(servers::add);
        return servers;
    }

    /** Whether the record names a server that is barred or removed. */
    public boolean touch(VolumeRecord record) {
        String secondary = record.secondary();
        return shutOut(record.primary()) || (secondary != null && shutOut(secondary));
    }

    private boolean shutOut(String server) {
        return bars(server) || removals.containsKey(server);
    }

    /**
     * What that roster has missed of these. It lifts nothing.
     *
     * @param sameCluster another cluster takes a removal only if it has never heard of the name. It takes no
     *     revocation, which could end only what it has issued itself, under other keys
     * @param rosterMayBeOlder decides for a bar that has no version, where the roster has lifted one
     */
    public RosterChange missedBy(RosterView view, boolean sameCluster, boolean rosterMayBeOlder) {
        var change = new RosterChange();
        settings.forEach((name, value) -> {
            long own = view.settingVersion(name);
            long version;
            if (name.startsWith(RosterView.REVOKED_PREFIX)) {
                version = Long.parseLong(value);
                if (!sameCluster || version <= view.number(name, 0)) {
                    return;
                }
            } else if (name.startsWith(ServerAddress.PREFIX)) {
                version = 0;
                if (own != 0) {
                    return;
                }
            } else {
                version = barVersions.getOrDefault(name, 0L);
                if (!addsBar(name, view, rosterMayBeOlder)) {
                    return;
                }
            }
            change.adopt(new Setting(name, value).at(Math.max(version, own + 1)));
        });
        removals.forEach((name, version) -> {
            if (addsRemoval(name, view, sameCluster)) {
                change.adopt(new Entry(Kind.SERVER.key(name), version, Kind.encode(new Server(name, null))));
            }
        });
        return change;
    }

    /** The servers that the roster shuts out once it has what it {@linkplain #missedBy missed}. */
    public Set<String> serversShutOutOf(
            RosterView view, Collection<String> added, boolean sameCluster, boolean rosterMayBeOlder) {
        Set<String> servers = servers(added);
        servers.addAll(of(view).servers(added));
        view.forEachServer((name, site) -> servers.add(name));
        servers.removeIf(name -> !view.shutOut(name)
                && !addsBar(RosterView.barSetting(name), view, rosterMayBeOlder)
                && !addsRemoval(name, view, sameCluster));
        return servers;
    }

    private boolean addsBar(String setting, RosterView view, boolean rosterMayBeOlder) {
        Long saved = barVersions.get(setting);
        String own = view.setting(setting);
        // An unbar has the version of the last bar that it lifts.
        boolean lifted = own != null && (saved == null ? !rosterMayBeOlder : saved <= view.settingVersion(setting));
        return Boolean.parseBoolean(settings.get(setting)) && !Boolean.parseBoolean(own) && !lifted;
    }

    private boolean addsRemoval(String server, RosterView view, boolean sameCluster) {
        long own = view.ledger.version(Kind.SERVER.key(server));
        return removals.getOrDefault(server, 0L) > own && (sameCluster || own == 0);
    }
}
