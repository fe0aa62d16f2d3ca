/**
 * The calls into Linux's C library and into Nettle, which the JDK either lacks or makes too dear for a storm. Only this
 * package sees an address in memory, and it checks each against its buffer. See journal/cheap-transport.md.
 */
@NullMarked
package dev.tidepool.transport.system;

import org.jspecify.annotations.NullMarked;
