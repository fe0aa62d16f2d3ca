package dev.tidepool.store;

/** The tables of a node. */
public enum Table {
    /** By cell: the seats held, and the newest decided state. */
    REPLICAS(1),
    /** By cell: the promise and vote for the next slot. Idle cells have no row. */
    PLEDGES(2),
    /** The node's copy of the roster. */
    ROSTER(3),
    /** A few values about the node itself. */
    NODE(4),
    /** By node: the last ticks heard from each node of which this one is a witness. */
    WITNESSED(5),
    /** The protocol level, once it is above the first. */
    PROTOCOL(6),
    /** By cell: the hash of its name, once the catalog has named it, or a mark that it never will. It needs level 4. */
    NAMED(7),
    /** Nothing reads or writes it, but a log of 0.6.0 may have rows. The same goes for row 40 of {@link #NODE}. */
    KEY_MARKS(8),
    /** By node and incarnation: the latest run in which it has asked to anchor a cell. Only anchored cells give it rows. */
    RUNS(9),
    /** By node and incarnation: the latest boot that holds its seats. It needs level 5. */
    BOOTS(10),
    /** By cell: the boot under which the node's seat has rejoined, and the generation or seat for which that holds. It needs level 5. */
    REJOINED(11),
    /** By cell: the wiped nodes that have claimed their seats in its present generation. It needs level 5. */
    FILLS(12),
    /** By cell: those of its latest receipts that large reads have pushed out of its state. It needs level 6. */
    RECEIPTS(13);

    private final int code;

    Table(int code) {
        this.code = code;
    }

    /** Names the table on disk, so it never changes. */
    public int code() {
        return code;
    }
}
