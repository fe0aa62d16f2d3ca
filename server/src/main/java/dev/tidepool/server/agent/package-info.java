/**
 * The agent: the Java client as a process on a storage server, behind the gateway's own HTTP and gRPC. Whoever can open
 * its socket acts as that server. See journal/agent.md.
 */
@NullMarked
package dev.tidepool.server.agent;

import org.jspecify.annotations.NullMarked;
