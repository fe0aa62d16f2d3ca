package dev.tidepool.catalog;

import dev.tidepool.catalog.LocalShards.Shard;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Folding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The latest names that creators have asked about in this node's shards that are over half full, and have yet to claim. */
final class OpenCreations {
    private final Map<String, Integer> shardByName = new LinkedHashMap<>();

    void begin(Shard shard, List<String> names) {
        if (Objects.requireNonNull(shard.state()).keys().sizeBytes() <= Amend.roomBytes(true) / 2) {
            return;
        }
        for (String name : names) {
            shardByName.put(name, shard.number());
            if (shardByName.size() > Folding.MAX_SPARED) {
                shardByName.remove(shardByName.keySet().iterator().next());
            }
        }
    }

    void end(List<String> names) {
        names.forEach(shardByName::remove);
    }

    List<String> in(Shard shard) {
        return shardByName.entrySet().stream()
                .filter(each -> each.getValue() == shard.number())
                .map(Map.Entry::getKey)
                .toList();
    }
}
