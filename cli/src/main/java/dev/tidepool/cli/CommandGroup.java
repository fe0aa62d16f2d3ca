package dev.tidepool.cli;

import java.util.List;

/** Commands that another jar adds, as a service. */
public interface CommandGroup {
    /** In the order of the help. */
    List<Class<?>> commands();
}
