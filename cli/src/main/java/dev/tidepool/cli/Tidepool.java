package dev.tidepool.cli;

import dev.tidepool.cli.command.AgentCommand;
import dev.tidepool.cli.command.ConnectCommand;
import dev.tidepool.cli.command.DownCommand;
import dev.tidepool.cli.command.InitCommand;
import dev.tidepool.cli.command.NodeCommand;
import dev.tidepool.cli.command.UpCommand;
import dev.tidepool.cli.command.inspect.ActionsCommand;
import dev.tidepool.cli.command.inspect.ExplainCommand;
import dev.tidepool.cli.command.inspect.HistoryCommand;
import dev.tidepool.cli.command.inspect.SlowestCommand;
import dev.tidepool.cli.command.inspect.StatusCommand;
import dev.tidepool.cli.command.inspect.VouchCommand;
import dev.tidepool.cli.command.inspect.WhatIfCommand;
import dev.tidepool.cli.command.recovery.BackupCommand;
import dev.tidepool.cli.command.recovery.ClaimsCommand;
import dev.tidepool.cli.command.recovery.RecoverCommand;
import dev.tidepool.cli.command.recovery.RestoreCommand;
import dev.tidepool.cli.command.recovery.TrashCommand;
import dev.tidepool.cli.command.upkeep.AddServersCommand;
import dev.tidepool.cli.command.upkeep.AuthorityCommand;
import dev.tidepool.cli.command.upkeep.BandsCommand;
import dev.tidepool.cli.command.upkeep.CordonCommand;
import dev.tidepool.cli.command.upkeep.CredentialCommand;
import dev.tidepool.cli.command.upkeep.DrainCommand;
import dev.tidepool.cli.command.upkeep.EvacuateCommand;
import dev.tidepool.cli.command.upkeep.HoldCommand;
import dev.tidepool.cli.command.upkeep.KeysCommand;
import dev.tidepool.cli.command.upkeep.RemoveCommand;
import dev.tidepool.cli.command.upkeep.RenameCommand;
import dev.tidepool.cli.command.upkeep.RepairCommand;
import dev.tidepool.cli.command.upkeep.RolloutCommand;
import dev.tidepool.cli.command.upkeep.SeedsCommand;
import dev.tidepool.cli.command.upkeep.ServerCommand;
import dev.tidepool.cli.command.upkeep.ServersCommand;
import dev.tidepool.cli.command.upkeep.TokenCommand;
import dev.tidepool.cli.command.upkeep.UndrainCommand;
import dev.tidepool.cli.command.upkeep.UpgradeCommand;
import dev.tidepool.cli.command.volume.AddressCommand;
import dev.tidepool.cli.command.volume.AttachCommand;
import dev.tidepool.cli.command.volume.ChangesCommand;
import dev.tidepool.cli.command.volume.CreateCommand;
import dev.tidepool.cli.command.volume.DeleteCommand;
import dev.tidepool.cli.command.volume.FollowCommand;
import dev.tidepool.cli.command.volume.ListCommand;
import dev.tidepool.cli.command.volume.ListKeysCommand;
import dev.tidepool.cli.command.volume.MoveCommand;
import dev.tidepool.cli.command.volume.PlainCommands;
import dev.tidepool.cli.command.volume.TrustCopyCommand;
import dev.tidepool.cli.command.volume.TxnCommand;
import dev.tidepool.cli.command.volume.WatchCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.HeadStart;
import dev.tidepool.server.agent.Preload;
import dev.tidepool.store.DiskException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** The entry point: the list of commands, and what becomes of their failures. */
@Command(
        name = "tidepool",
        description = "Tells the two copies of a block volume which is primary.",
        synopsisSubcommandLabel = "COMMAND",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            " 0:ok",
            " 1:refused: the condition did not hold (verify: a promise was broken)",
            " 2:bad input; nothing was done",
            " 3:not applied: no answer, and certainly no change",
            " 4:unknown: it may have taken effect, or may still",
            " 5:the command worked, and found the cluster unhealthy",
            "70:the command itself failed"
        },
        footer =
                "%nStart with `tidepool demo`. `tidepool COMMAND --help` describes each command.%n`tidepool conform PROGRAM` tests a supervisor's driver.")
public final class Tidepool {
    /** In the order of the help. */
    private static final List<Class<?>> COMMANDS = List.of(
            UpCommand.class,
            DownCommand.class,
            InitCommand.class,
            NodeCommand.class,
            AgentCommand.class,
            ConnectCommand.class,
            StatusCommand.class,
            ExplainCommand.class,
            HistoryCommand.class,
            ActionsCommand.class,
            SlowestCommand.class,
            WhatIfCommand.class,
            VouchCommand.class,
            DrainCommand.class,
            UndrainCommand.class,
            RemoveCommand.class,
            RepairCommand.class,
            BandsCommand.class,
            HoldCommand.class,
            RenameCommand.class,
            RolloutCommand.class,
            UpgradeCommand.class,
            KeysCommand.class,
            SeedsCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RecoverCommand.class,
            ClaimsCommand.class,
            TrashCommand.Show.class,
            TrashCommand.TakeBack.class,
            AddServersCommand.class,
            ServersCommand.class,
            CordonCommand.Close.class,
            CordonCommand.Open.class,
            EvacuateCommand.class,
            MoveCommand.class,
            ServerCommand.Bar.class,
            ServerCommand.Unbar.class,
            ServerCommand.Remove.class,
            CredentialCommand.class,
            TokenCommand.class,
            AuthorityCommand.class,
            CreateCommand.class,
            DeleteCommand.class,
            ListCommand.class,
            PlainCommands.Read.class,
            WatchCommand.class,
            FollowCommand.class,
            ChangesCommand.class,
            AddressCommand.class,
            PlainCommands.Check.class,
            PlainCommands.Promote.class,
            AttachCommand.class,
            PlainCommands.Switchover.class,
            TrustCopyCommand.class,
            PlainCommands.Get.class,
            ListKeysCommand.class,
            PlainCommands.Put.class,
            PlainCommands.Cas.class,
            TxnCommand.class);

    private static final int HELP_COLUMNS = 100;

    private Tidepool() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0 && arguments[0].equals("node")) {
            HeadStart.begin(); // Reading the command line is a good part of a start.
        } else if (arguments.length > 0 && arguments[0].equals("agent")) {
            Preload.begin();
        }
        // The client logs through the JDK, which would take two lines and name a lambda.
        System.setProperty("java.util.logging.SimpleFormatter.format", "%1$tFT%1$tT.%1$tL%1$tz %4$s %5$s%6$s%n");
        System.exit(run(
                new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                arguments));
    }

    /** Runs one command line, and returns its exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        CommandLine root = withHelp(new CommandLine(new Tidepool()));
        root.getCommandSpec()
                .addOption(CommandLine.Model.OptionSpec.builder("-V", "--version")
                        .versionHelp(true)
                        .description("Show the version.")
                        .build())
                .version("tidepool " + Tidepool.class.getPackage().getImplementationVersion());
        for (Class<?> command : commandsFor(arguments)) {
            root.addSubcommand(withHelp(new CommandLine(command)));
        }
        int exitCode = root.setOut(out)
                .setErr(err)
                .setExpandAtFiles(false) // Names and values may start with '@'.
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(HELP_COLUMNS)
                .setExecutionStrategy(parsed -> LoggedRun.execute(parsed, COMMANDS))
                .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, err))
                .execute(arguments);
        // A watch runs until its reader leaves.
        boolean watch =
                arguments.length > 0 && List.of("watch", "follow", "changes").contains(arguments[0]);
        if (exitCode <= Exit.REFUSED && out.checkError() && !watch) {
            err.println("error: the command did its work, but its output could not be written whole");
            return Exit.BROKEN;
        }
        return exitCode;
    }

    /** Only the one that is named, if any: reading all their options would slow the start of every node. */
    private static Collection<Class<?>> commandsFor(String[] arguments) {
        var all = new ArrayList<>(COMMANDS);
        ServiceLoader.load(CommandGroup.class).forEach(group -> all.addAll(group.commands()));
        var byName = new LinkedHashMap<String, Class<?>>(); // A group's command replaces the product's of that name.
        all.forEach(command -> byName.put(command.getAnnotation(Command.class).name(), command));
        Class<?> named = arguments.length == 0 ? null : byName.get(arguments[0]);
        return named == null ? byName.values() : List.of(named);
    }

    private static CommandLine withHelp(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        if (spec.findOption("--help") == null) {
            spec.addOption(CommandLine.Model.OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Show this help.")
                    .build());
        }
        // An Error would otherwise exit with 1, which means "refused".
        spec.exitCodeOnExecutionException(Exit.BROKEN);
        return command;
    }

    static int explain(Exception failure, PrintWriter err) {
        if (failure instanceof CommandFailure known) {
            err.println("error: " + known.getMessage());
            return known.exitCode();
        }
        if (failure instanceof BadInputException) {
            err.println("error: " + failure.getMessage());
            return Exit.BAD_INPUT;
        }
        if (failure instanceof IOException || failure instanceof DiskException) {
            // The message of a FileSystemException is only a path; its class says what went wrong.
            err.println("error: " + (failure instanceof FileSystemException ? failure : failure.getMessage()));
        } else {
            failure.printStackTrace(err);
        }
        return Exit.BROKEN;
    }
}
