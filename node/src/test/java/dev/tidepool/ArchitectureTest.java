package dev.tidepool;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.testing.NoTestJars;

@AnalyzeClasses(
        packages = "dev.tidepool",
        importOptions = {ImportOption.DoNotIncludeTests.class, NoTestJars.class})
class ArchitectureTest {
    @ArchTest
    static final ArchRule NO_ROW_CAN_END_A_PASS = noClasses()
            .that()
            .resideOutsideOfPackages("..member", "..store", "..roster", "..witness", "..recovery")
            .should()
            .callMethod(Store.class, "scan", Table.class, long.class, int.class, Store.Visitor.class)
            .orShould()
            .callMethod(Store.class, "visit", Table.class, int.class, long.class, Store.Visitor.class)
            .because("Replicas.scan quarantines a row that throws");

    @ArchTest
    static final ArchRule HAS_NO_IO_THREADS_OR_CLOCKS = noClasses()
            .should()
            .dependOnClassesThat()
            .haveNameMatching("java\\.(net|nio\\.file|nio\\.channels|util\\.concurrent)\\..*"
                    + "|java\\.io\\.(File.*|RandomAccessFile)|java\\.lang\\.Thread|java\\.time\\.(Clock|Instant)")
            .orShould()
            .callMethod(System.class, "nanoTime")
            .orShould()
            .callMethod(System.class, "currentTimeMillis")
            .because("the simulator supplies the world");

    @ArchTest
    static final ArchRule IS_DETERMINISTIC = noClasses()
            .should()
            .dependOnClassesThat()
            .haveNameMatching("java\\.util\\.(Random|UUID|IdentityHashMap)|java\\.security\\.SecureRandom")
            .orShould()
            .callMethod(Math.class, "random")
            .orShould()
            .callConstructor(java.util.SplittableRandom.class)
            .because("a seed must replay exactly");

    @ArchTest
    static final ArchRule ONLY_THE_NODE_NAMES_WHAT_SERVES_OLD_CALLERS = noClasses()
            .that()
            .resideOutsideOfPackage("..legacy")
            .and()
            .doNotHaveFullyQualifiedName("dev.tidepool.node.Node")
            .should()
            .dependOnClassesThat()
            .resideInAPackage("..legacy")
            .because("the next release deletes it");

    @ArchTest
    static final ArchRule HAS_NO_CYCLES =
            slices().matching("dev.tidepool.(*)..").should().beFreeOfCycles();

    @ArchTest
    static final ArchRule FAILOVER_NEEDS_NO_CONTROL_PLANE = classes()
            .that()
            .resideInAnyPackage("..tidepool.driver", "..tidepool.member", "..tidepool.consensus")
            .should()
            .onlyDependOnClassesThat()
            .resideOutsideOfPackages("..roster", "..health", "..catalog", "..placement", "..repair");
}
