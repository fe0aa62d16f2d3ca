package dev.tidepool.limits;

import java.util.List;

/** What a node can run out of. The order is sent. */
public enum Resource {
    MEMORY,
    DISK,
    DESCRIPTORS;

    public static final List<Resource> ALL = List.of(values());
}
