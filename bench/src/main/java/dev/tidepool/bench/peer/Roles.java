package dev.tidepool.bench.peer;

import dev.tidepool.csv.Volumes;
import java.nio.charset.StandardCharsets;

/** A volume's record as a peer stores it. The epoch is also the entry's version there, counted from 1. */
record Roles(long epoch, String primary, String secondary) {
    static Roles initial(Volumes volumes, int volume) {
        return new Roles(1, volumes.primary(volume), volumes.secondary(volume));
    }

    static Roles decode(byte[] bytes) {
        String[] fields = new String(bytes, StandardCharsets.UTF_8).split("\0", -1);
        return new Roles(Long.parseLong(fields[0]), fields[1], fields[2]);
    }

    byte[] encode() {
        return (epoch + "\0" + primary + "\0" + secondary).getBytes(StandardCharsets.UTF_8);
    }
}
