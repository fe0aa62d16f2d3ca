package dev.tidepool.inventory;

import dev.tidepool.inventory.ServerChange.Status;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a bar or a removal has achieved, and what its caller is told. One rule says when either has succeeded.
 *
 * @param unreached the nodes that did not save the change, if they are too many to do without
 * @param sole the volumes of the server's stand-in
 */
record ShutOut(String server, Set<Integer> unreached, Eviction.Report report, VolumePage sole) {
    ServerChange asBar() {
        return told(server + " is barred" + handedOver(), "bar it again", "`unbar`", false);
    }

    ServerChange asRemoval() {
        String message = server + " is removed, and its credentials and tokens are revoked";
        if (report.named()) {
            message += "; but it was given copies meanwhile" + handedOver();
        }
        return told(message, "remove it again", "`add-servers` and `unbar`", report.named());
    }

    static String onceBack(Set<Integer> unreached) {
        return "once the nodes that did not answer (" + unreached.size() + ") are back or removed";
    }

    static String listCommand(String server) {
        return "tidepool list " + Words.option("--server", server);
    }

    private String handedOver() {
        return "; volumes handed to their other copy: " + report.handedOver();
    }

    private ServerChange told(String done, String repeat, String wayBack, boolean wasInUse) {
        String standIn = Names.standInFor(server);
        List<VolumePage.Volume> known =
                sole.volumes().stream().filter(each -> each.record() != null).toList();
        String message = known.isEmpty()
                ? done
                : done + "; volumes with no other copy: " + known.size() + ". They name " + standIn + " until "
                        + wayBack + ", and `" + listCommand(standIn) + "` shows them all";
        String doubt = doubt(repeat);
        if (doubt == null && (!sole.complete() || known.size() < sole.volumes().size())) {
            doubt = "the list of volumes with no other copy may be short, so " + repeat + ": "
                    + (sole.complete() ? "some volumes did not answer" : sole.doubt());
        }
        if (doubt != null) {
            return new ServerChange(Status.UNKNOWN, message + "; " + doubt, report.unanswered());
        }
        return new ServerChange(wasInUse || !known.isEmpty() ? Status.IN_USE : Status.OK, message, known);
    }

    private @Nullable String doubt(String repeat) {
        // Even nodes with no seat count, since they could get seats and be each other's peers.
        if (!unreached.isEmpty()) {
            return "it could still get a copy, so " + repeat + " " + onceBack(unreached)
                    + (report.settled() ? "" : "; also, " + report.doubt());
        }
        return report.settled() ? null : "it could still get a copy, so " + repeat + ": " + report.doubt();
    }
}
