/** The node: runs the money rules on the cluster and serves the API. */
@NullMarked
package pay.tessaly.server;

import org.jspecify.annotations.NullMarked;
