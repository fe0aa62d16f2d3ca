package dev.tidepool.server;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.GeneralCodingRules;
import dev.tidepool.testing.NoTestJars;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * No loop, be it a node's, a gateway's or a client's, may wait for a log, a name server or a file. So the classes that
 * can do so are listed here. Add one only if no loop runs those calls once it serves.
 */
@AnalyzeClasses(
        packages = "dev.tidepool",
        importOptions = {ImportOption.DoNotIncludeTests.class, NoTestJars.class})
class BlockingCallsTest {
    @ArchTest
    static final ArchRule NOTHING_PRINTS = GeneralCodingRules.NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS;

    @ArchTest
    static final ArchRule NOTHING_LOGS_PAST_THE_QUEUES = GeneralCodingRules.NO_CLASSES_SHOULD_USE_JAVA_UTIL_LOGGING;

    /** Only in a node does SLF4J lead to the queue. */
    @ArchTest
    static final ArchRule ONLY_THE_SERVER_USES_SLF4J = noClasses()
            .that()
            .resideOutsideOfPackage("..server..")
            .should()
            .dependOnClassesThat()
            .resideInAPackage("org.slf4j..");

    @ArchTest
    static void programsLoggerIsCalledOffTheLoop(JavaClasses classes) {
        assertThat(callersOf(classes, "java.lang.System\\$Logger.log.*")).isSubsetOf("ClientLog", "Rehearsal");
    }

    @ArchTest
    static void namesAreLookedUpAtTheStartOrByTheResolver(JavaClasses classes) {
        assertThat(callersOf(
                        classes,
                        "java.net.Inet\\w*Address.(get(All)?ByName|getLocalHost|get\\w*HostName|<init>\\(java.lang.String).*"
                                + "|.*AddressBook.resolve.*"))
                .containsExactly("AddressBook", "ListenAddress", "NodeProcess");
    }

    @ArchTest
    static void filesAreUsedAtTheStartOrByThreadsOfTheirOwn(JavaClasses classes) {
        assertThat(
                        callersOf(
                                classes,
                                "(java.nio.file.(Files|FileStore)|java.nio.channels.FileChannel|java.io.(File\\w*|RandomAccessFile))\\..*"
                                        + "|.*\\.(getResourceAsStream|toRealPath|(Access|Cluster)File.read|Routes.read|PrivateFile.\\w+)\\(.*"))
                .isSubsetOf(
                        // Before anything is served, or by an operator's command.
                        "AccessFile",
                        "AgentSocket",
                        "Authority",
                        "ClientBuilder",
                        "ClusterFile",
                        "CredentialFile",
                        "DiskStore",
                        "FolderOrigin",
                        "LinkFollower",
                        "LockedFile",
                        "MountNote",
                        "Mounts",
                        "NodeProcess",
                        "PrivateFile",
                        "PrivateFolder",
                        "Routes",
                        "SavedLocations",
                        "SharedMemoryMark",
                        "StatusPage",
                        "WriteStamps",
                        // It reads /dev/urandom, which never waits.
                        "KernelRandom",
                        // It reads a page of the kernel's memory.
                        "VmGeneration",
                        // On other threads.
                        "ThreadPriorities",
                        "FileDisk",
                        "FileFacts",
                        "FolderGuard",
                        "FolderNews",
                        "HeldFolder",
                        "HostGauges",
                        "IdentityFile",
                        "KeptCredential",
                        "KeyWatcher",
                        "ListingMark",
                        "LocationsSaver",
                        "LogFolder",
                        "NoteFiles",
                        "SegmentList",
                        "SetAside",
                        "SyncedPosition",
                        "WatchedSegment",
                        "WriteQueue")
                .contains("FileDisk");
    }

    /** The list above would not show a loop that waits for a file through one of these. */
    @ArchTest
    static void helpersThatWaitForFilesHaveNoNewCallers(JavaClasses classes) {
        assertThat(callersOf(classes, ".*\\.HeldFolder.(<init>|requireInPlace)\\(.*"))
                .containsExactly("DiskStore");
        assertThat(callersOf(classes, ".*\\.(FolderGuard|DiskStore).noteProgress\\(.*"))
                .containsExactly("DiskStore", "FolderGuard", "ProgressNotes");
        assertThat(callersOf(classes, ".*\\.NoteFiles\\..*"))
                .isSubsetOf("FolderGuard", "LastRun", "MissingDisk", "MountNote", "NoteFiles");
    }

    private static Set<String> callersOf(JavaClasses classes, String target) {
        Pattern pattern = Pattern.compile(target);
        var callers = new TreeSet<String>();
        classes.forEach(each -> {
            for (JavaAccess<?> access : each.getAccessesFromSelf()) {
                if (pattern.matcher(access.getTarget().getFullName()).matches()) {
                    callers.add(each.getName().replaceAll(".*\\.|\\$.*", ""));
                }
            }
        });
        return callers;
    }
}
