package dev.tidepool;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

/** What each module brings to whoever depends on it, by the POMs. The compiler holds the code to them. */
class ModulesTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void eachModuleSeesOnlyThoseBeforeIt() throws Exception {
        var before = new ArrayList<String>();
        for (String module : select("", "/project/modules/module")) {
            assertThat(dependencies(module)).as(module).isSubsetOf(before);
            before.add(module);
        }
        assertThat(before).startsWith("values", "core", "protocol", "replica", "control", "node");
    }

    @Test
    void theRulesOfSafetySeeNoRpcTimerOrRoster() throws Exception {
        assertThat(dependencies("core")).containsExactly("values");
        assertThat(dependencies("values")).isEmpty();
        assertThat(classes("values", "core"))
                .map(file -> file.getFileName().toString())
                .contains("Acceptor.java", "Round.java", "Tally.java", "CellState.java")
                .doesNotContain("Scheduler.java", "Network.java");
        assertThat(names("core")).doesNotContain("rpc", "roster", "gossip", "health");
    }

    @Test
    void theRulesOfSafetyCanBeReadInADay() throws Exception {
        long lines = 0;
        for (Path file : classes("core")) {
            lines += Files.readAllLines(file).size();
        }
        assertThat(lines).isLessThan(3_500);
    }

    @Test
    void theClientBringsNoProposerPlacementStoreRepairOrRecovery() throws Exception {
        assertThat(names("client"))
                .contains("client", "caller", "transport")
                .doesNotContain("placement", "legacy", "store", "member", "repair", "recovery", "server");
        assertThat(names("client"))
                .contains("Caller.java")
                .doesNotContain("Driver.java", "Proposer.java", "Round.java", "Creator.java", "Eviction.java");
        assertThat(names("node"))
                .contains("Driver.java", "Proposer.java", "Round.java", "Creator.java", "Eviction.java");
    }

    @Test
    void aNodeBringsNoLoadGeneratorOrVerifier() throws Exception {
        assertThat(names("cli")).contains("store", "repair").doesNotContain("workload", "replay");
        assertThat(names("replay")).contains("workload", "replay");
    }

    /** The last names of the packages and sources in the module's jar and in those that it brings. */
    private static Set<String> names(String module) throws Exception {
        var names = new TreeSet<String>();
        try (Stream<Path> paths = Files.walk(ROOT.resolve(module).resolve("src/main/java"))) {
            paths.forEach(path -> names.add(path.getFileName().toString()));
        }
        for (String dependency : dependencies(module)) {
            names.addAll(names(dependency));
        }
        return names;
    }

    private static List<Path> classes(String... modules) throws Exception {
        var files = new ArrayList<Path>();
        for (String module : modules) {
            try (Stream<Path> paths = Files.walk(ROOT.resolve(module).resolve("src/main/java"))) {
                paths.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        return files;
    }

    private static List<String> dependencies(String module) throws Exception {
        return select(module, "/project/dependencies/dependency[groupId='dev.tidepool'][not(scope='test')]/artifactId")
                .stream()
                .map(artifact -> artifact.replace("tidepool-", ""))
                .toList();
    }

    private static List<String> select(String module, String path) throws Exception {
        var pom = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(ROOT.resolve(module).resolve("pom.xml").toFile());
        var found = (NodeList) XPathFactory.newInstance().newXPath().evaluate(path, pom, XPathConstants.NODESET);
        return IntStream.range(0, found.getLength())
                .mapToObj(i -> found.item(i).getTextContent())
                .toList();
    }
}
