package dev.tidepool.creation;

import dev.tidepool.cell.Location;
import dev.tidepool.driver.Route;
import dev.tidepool.roster.ServerSearch;
import org.jspecify.annotations.Nullable;

/**
 * How the creation of one volume ended.
 *
 * @param route for a volume that was created or exists; a created one's has its first record
 * @param problem for the user: why neither is the case, or that only the catalog says that it exists; otherwise empty
 */
public record Creation(Status status, @Nullable Route route, String problem) {
    /** For a creation with a request key, an earlier try of which may have made a volume, or been refused. */
    public static final Creation FORGOTTEN = without(
            Status.UNKNOWN,
            "the name's history no longer tells what became of a request this old; this try created nothing");

    /** For a creation with no key. */
    public static final Creation OVERTAKEN = without(
            Status.FAILED,
            "a volume of this name was deleted, perhaps after this request was sent; send it again to use the name again");

    static final Creation OVERTAKEN_BY_FOLD = without(
            Status.FAILED,
            "the catalog has forgotten names that were deleted while this request waited, and this may be one; send it again if the volume is still wanted");

    public static final Creation LATE = without(Status.UNKNOWN, "its time ran out");

    private static final String UNKNOWN_SERVER = "no node in reach knows the storage server ";

    public static final Creation FULL = without(
            Status.FAILED,
            "too few nodes have room: the others are short of memory, disk space or file descriptors, and `tidepool status` names them");

    /** Trying again is harmless after any of these. */
    public enum Status {
        CREATED,
        /** The name has a volume already, which is left as it is, whatever its servers. */
        EXISTS,
        BAD_INPUT,
        /** It was not created and will not be: too few nodes answered, none knows one of its servers, the name's shard is full, or a deletion overtook it. */
        FAILED,
        /** It may have been created, or may still be. */
        UNKNOWN
    }

    public static Creation lacking(String server) {
        return without(Status.FAILED, UNKNOWN_SERVER + "'" + server + "'; " + ServerSearch.ADVICE);
    }

    /** Whether it failed because no node in reach knows one of its storage servers. */
    public boolean lacksServer() {
        return problem.startsWith(UNKNOWN_SERVER);
    }

    static Creation without(Status status, String problem) {
        return new Creation(status, null, problem);
    }

    static Creation existingUnheard(String name, Location location) {
        return new Creation(
                Status.EXISTS, new Route(name, location, null), "its name is taken, by a cell that does not answer");
    }

    static Creation existing(String name, Location location) {
        return new Creation(Status.EXISTS, new Route(name, location, null), "");
    }
}
