package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnsTest {
    private static final String SERVERS = "server,zone,rack,supervisor\n";

    @TempDir
    Path folder;

    @Test
    void eachIsUsedOrNamedAndNoTwoServersGetOneSupervisor() throws IOException {
        try (var yard = new Yard(folder)) {
            assertThat(run(yard, "add-servers", "server,zone,rack,,Address,notes\ns3,z,r1,x,127.0.0.1:1,\n", Exit.OK))
                    .contains("not used: the unnamed column 4, 'address'. ");
            assertThat(run(yard, "create --csv", "volume,size,primary,secondary\nv,1G,s1,s2\n", Exit.OK))
                    .contains("not used: 'size'. ");
            assertThat(run(yard, "add-servers", SERVERS + "s1,z,r1,localhost:1\ns2,z,r2,localhost:2\n", Exit.OK))
                    .doesNotContain("not used");

            assertThat(run(yard, "add-servers", SERVERS + "s4,z,r1,localhost:4\ns5,z,r2,LOCALHOST:4\n", Exit.BAD_INPUT))
                    .contains(":3: supervisor 'localhost:4' is listed twice");
            assertThat(run(yard, "add-servers", SERVERS + "s4,z,r1,localhost:2\n", Exit.BAD_INPUT))
                    .contains("s2 and s4");
            assertThat(yard.ok("servers")).doesNotContain("s4");

            run(
                    yard,
                    "add-servers",
                    SERVERS + "s1,z,r1,localhost:2\ns2,z,r2,localhost:1\ns3,z,r1,localhost:3\n",
                    Exit.OK);
            yard.ok("remove-server s3");
            run(yard, "add-servers", SERVERS + "s4,z,r1,localhost:3\n", Exit.OK);
            assertThat(run(yard, "add-servers", SERVERS + "s3,z,r1,\n", Exit.BAD_INPUT))
                    .contains("s4 and s3");
        }
    }

    @Test
    void aVolumeHasItsKeysFromItsCreation() throws IOException {
        try (var yard = new Yard(folder)) {
            String header = "volume,primary,secondary,SIZE\n";
            String create = "create --key size --key Tier=a=b --csv";
            assertThat(run(yard, create, header + "v,s1,s2,1G\nbig,s1,s2," + "x".repeat(9_000) + "\n", Exit.BAD_INPUT))
                    .contains(":3: a new volume's keys");
            run(yard, "create --key writers --csv", header + "v,s1,s2,1G\n", Exit.BAD_INPUT);
            yard.run("create v s1 --key size").exitsWith(Exit.BAD_INPUT);
            yard.run("create v s1 --key last-served=1").exitsWith(Exit.BAD_INPUT);
            yard.run("read v").exitsWith(Exit.NOT_APPLIED);

            assertThat(run(yard, create, header + "v,s1,s2,1G\nw,s1,,2G\n", Exit.OK))
                    .doesNotContain("not used");
            yard.ok("create x s1 --key size=3G");
            assertThat(List.of(
                            yard.ok("get v size"), yard.ok("get w size"), yard.ok("get x size"), yard.ok("get w Tier")))
                    .map(answer -> answer.substring(answer.lastIndexOf(" = ") + 3))
                    .containsExactly("1G", "2G", "3G", "a=b");
        }
    }

    /** An `up` that was interrupted goes on from such a file. */
    @Test
    void serversAreWrittenWithTheirSupervisors() {
        var servers = List.of(new Server("s1", "z", "r1"), new Server("s2", "z", "r1", "127.0.0.1:2"));
        Server.write(folder.resolve("servers.csv"), servers);
        assertThat(Server.read(folder.resolve("servers.csv"))).isEqualTo(servers);
    }

    private String run(Yard yard, String command, String rows, int exitCode) throws IOException {
        Run run = yard.run(command, Files.writeString(folder.resolve("rows.csv"), rows));
        run.exitsWith(exitCode);
        return run.err();
    }
}
