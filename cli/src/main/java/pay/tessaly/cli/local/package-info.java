/** A whole cluster as separate processes on this machine, and the means to break it. */
@NullMarked
package pay.tessaly.cli.local;

import org.jspecify.annotations.NullMarked;
