/** What every command that calls a cluster shares: finding it, calling it and printing its answers. */
@NullMarked
package pay.tessaly.cli.remote;

import org.jspecify.annotations.NullMarked;
