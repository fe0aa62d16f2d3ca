package dev.tidepool.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import dev.tidepool.workload.format.Fleet;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinksTest {
    private static final Links.End N1 = new Links.End(true, 0);
    private static final Links.End N2 = new Links.End(true, 1);
    private static final Links.End N3 = new Links.End(true, 2);

    private final Fleet fleet = new Fleet(
            List.of(
                    new Node("n1", "z", "a", "m1", ""),
                    new Node("n2", "z", "a", "m2", ""),
                    new Node("n3", "z", "b", "m3", "")),
            List.of(new Server("s", "z", "a")));

    private Fault rule(FaultAction action, String from, String to, double amount) {
        return new Fault(0, action, fleet.select(from), fleet.select(to), amount);
    }

    @Test
    void aCutIsOneWayAndSparesThoseInBothSelectors() {
        List<Fault> rules = List.of(rule(FaultAction.CUT, "rack:a", "all", 100));

        assertThat(Links.damage(rules, N1, N3).dropPercent()).isEqualTo(100);
        assertThat(Links.damage(rules, N3, N1)).isEqualTo(Links.Damage.NONE);
        assertThat(Links.damage(rules, N1, N2)).isEqualTo(Links.Damage.NONE);
    }

    @Test
    void lossesCompoundAndDelaysAdd() {
        List<Fault> rules = List.of(
                rule(FaultAction.CUT, "node:n1", "all", 50), rule(FaultAction.CUT, "all", "node:n3", 50),
                rule(FaultAction.DELAY, "rack:a", "rack:b", 10), rule(FaultAction.DELAY, "node:n1", "all", 5));

        assertThat(Links.damage(rules, N1, N3)).isEqualTo(new Links.Damage(75, 15));
    }

    @Test
    void aServerIsCutOffInOneDirectionUntilTheHeal() {
        var links = new Links(fleet.nodes());
        LinkFilter filter = links.filterOf(0);
        links.add(rule(FaultAction.CUT, "all", "rack:a", 100));

        assertThat(filter.verdict(NodeInfo.idOf("n3"), LinkFilter.Direction.INBOUND))
                .isEqualTo(LinkFilter.DROP);
        assertThat(filter.verdict(NodeInfo.idOf("n3"), LinkFilter.Direction.OUTBOUND))
                .isEqualTo(LinkFilter.PASS);
        assertThat(filter.verdict(NodeInfo.idOf("n1"), LinkFilter.Direction.INBOUND))
                .isEqualTo(LinkFilter.PASS);
        links.heal();
        assertThat(filter.verdict(NodeInfo.idOf("n3"), LinkFilter.Direction.INBOUND))
                .isEqualTo(LinkFilter.PASS);
    }
}
