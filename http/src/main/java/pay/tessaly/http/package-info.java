/** The HTTP server and client that nodes and tools share. */
@NullMarked
package pay.tessaly.http;

import org.jspecify.annotations.NullMarked;
