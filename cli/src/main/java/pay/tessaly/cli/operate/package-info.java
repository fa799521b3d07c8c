/** The commands that found and look after a cluster. */
@NullMarked
package pay.tessaly.cli.operate;

import org.jspecify.annotations.NullMarked;
