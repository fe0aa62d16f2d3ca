package dev.tidepool.supervisor;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.GeneralCodingRules;

@AnalyzeClasses(packages = "dev.tidepool.supervisor", importOptions = ImportOption.DoNotIncludeTests.class)
class BoundsTest {
    /** The types of the client's calls, and helpers that speak to no node. */
    private static final String ALLOWED =
            "(supervisor|wire|transport\\.system)\\..*|client\\.(?!ClientLoop|ClientInternals).*"
                    + "|cell\\.(Action|Condition|Transaction|Verdict|VolumeRecord|GuardedKeys|LastServed|RestoredFrom).*"
                    + "|watch\\.ServerNews.*|roster\\.(ServerAddress|Cordon)|topology\\.Names|env\\.(Role|Invariant|Timeouts|Pauses|Scheduler)"
                    + "|transport\\.(PairKeys|AddressBook|Daemons|Hmac|PrivateFile)";

    /** So any other storage server can do what it does. */
    @ArchTest
    static final ArchRule SEES_ONLY_THE_PUBLIC_CLIENT =
            noClasses().should().dependOnClassesThat().haveNameMatching("dev\\.tidepool\\.(?!(" + ALLOWED + ")$).*");

    @ArchTest
    static final ArchRule NOTHING_PRINTS = GeneralCodingRules.NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS;

    /** One thread sends every beat, so it must wait for no disk or name server. These run beside it, or before it. */
    @ArchTest
    static final ArchRule FEW_CLASSES_CAN_WAIT = noClasses()
            .that()
            .haveNameNotMatching(
                    ".*\\.(Attachments|DiskProbe|Doorway|TcpFlow|Trash|Incoming|Peers|PortMark|RawImage|RoomyFile|Supervisor|VolumeFolders)(\\$.*)?")
            .should()
            .accessClassesThat()
            .haveNameMatching(
                    "java\\.nio\\.file\\.(Files|FileStore)|.*\\.(FileChannel|File|PrivateFile|HeldFolder|AddressBook|RoomyFile|RawImage)");
}
