/** The command line, and the commands that run a whole cluster on one machine. */
@NullMarked
package pay.tessaly.cli;

import org.jspecify.annotations.NullMarked;
