package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Holders;
import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Facts;
import dev.tidepool.inspect.KeyUse;
import dev.tidepool.inspect.TokenUse;
import dev.tidepool.server.credential.HolderLog;
import dev.tidepool.transport.KeyRing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Who would be shut out by a step of a key rotation, by one round of the nodes' answers. */
final class KeyObstacles {
    private static final String SILENT = "silent, or without the active key";

    /** A server that has gone quiet may only be cut off. With the default quiet, this is as long as nodes remember it. */
    private static final int SERVER_QUIETS = 5;

    private final KeyRing ring;
    private final List<String> nodes;
    private final Map<String, Set<String>> byObstacle = new TreeMap<>();

    KeyObstacles(KeyRing ring, List<String> nodes) {
        this.ring = ring;
        this.nodes = nodes;
    }

    void checkRings(Map<String, KeyUse> uses) {
        answering(uses).stream()
                .filter(each -> !hasRing(each.getValue()))
                .forEach(each -> add("without this cluster file", each.getKey()));
    }

    void checkQuiet(Map<String, KeyUse> uses, int quietSeconds) {
        for (Map.Entry<String, KeyUse> each : answering(uses)) {
            if (hasRing(each.getValue())
                    && each.getValue().keys().stream()
                            .anyMatch(key -> key.id() != ring.activeId() && key.quietMs() < quietSeconds * 1_000L)) {
                add(
                        "started, or asked under an old key or its credentials, in the last " + quietSeconds + " s",
                        each.getKey());
            }
        }
    }

    void checkTokens(Map<String, TokenUse> uses, int quietSeconds, int quietSecondsIfReplaced) {
        for (Map.Entry<String, TokenUse> each : answering(uses)) {
            each.getValue().latest().stream()
                    .filter(holder -> holder.quietMs()
                            < 1_000L
                                    * (holder.isReplaced()
                                            ? Math.min(quietSeconds, quietSecondsIfReplaced)
                                            : quietSeconds))
                    .forEach(holder -> add(
                            "last shown a token under an old key by "
                                    + holder.who().replace('\t', ' '),
                            each.getKey()));
        }
    }

    void checkCredentials(Holders holders, long quietSeconds) {
        holders.silent().forEach(node -> add(SILENT, node));
        List<Holders.Holder> good =
                holders.all().stream().filter(each -> each.refused() == null).toList();
        Set<String> renewed = good.stream()
                .filter(each -> each.key() == ring.activeId())
                .map(Holders.Holder::who)
                .collect(Collectors.toSet());
        good.stream()
                .filter(each -> each.key() != ring.activeId())
                .filter(each -> each.quietS()
                        < quietSeconds * (each.name() == null || renewed.contains(each.who()) ? 1 : SERVER_QUIETS))
                .map(Holders.Holder::who)
                .sorted()
                .forEach(who -> add("using a credential under an old key", who));
    }

    /** A start makes a node forget whom it heard. One node's loss is borne, since a client speaks to several. */
    void checkMemory(Holders holders, Map<String, Facts> facts, long quietSeconds, long nowMs) {
        if (holders.unheard().isEmpty()) {
            return;
        }
        long neededS = Math.min(quietSeconds * SERVER_QUIETS, HolderLog.KEPT_MINUTES * 60L);
        List<String> young = answering(facts).stream()
                .filter(each -> uptimeMs(each.getValue(), nowMs) < neededS * 1_000)
                .map(Map.Entry::getKey)
                .toList();
        if (young.size() > 1) {
            young.forEach(
                    node -> add("started in the last " + neededS + " s, and may have forgotten a quiet server", node));
        }
    }

    private static long uptimeMs(Facts facts, long nowMs) {
        return facts.number(Fact.UPTIME_MS, nowMs - facts.number(Fact.STARTED_MS, 0));
    }

    /** Takes the roster as it is after the nodes' answers. */
    void checkRoster(boolean fresh, List<String> members) {
        if (!fresh) {
            add("the list of nodes may be short", "too few confirmed it");
        }
        members.stream().filter(node -> !nodes.contains(node)).forEach(node -> add("joined just now", node));
    }

    List<String> list() {
        return byObstacle.entrySet().stream()
                .map(each -> each.getKey() + ": " + String.join(", ", each.getValue()))
                .toList();
    }

    /** The others become an obstacle, whichever question they missed. */
    private <T> List<Map.Entry<String, T>> answering(Map<String, T> answers) {
        nodes.stream().filter(node -> !answers.containsKey(node)).forEach(node -> add(SILENT, node));
        return List.copyOf(answers.entrySet());
    }

    private boolean hasRing(KeyUse use) {
        return use.activeId() == ring.activeId()
                && use.keys().size() == ring.keys().size()
                && use.keys().stream()
                        .allMatch(key ->
                                ring.keys().containsKey(key.id()) && ring.fingerprint(key.id()) == key.fingerprint());
    }

    private void add(String obstacle, String who) {
        byObstacle.computeIfAbsent(obstacle, first -> new LinkedHashSet<>()).add(who);
    }
}
