/** The node: runs the money rules on the cluster and serves the API. */
@NullMarked
package pay.tessaly.node;

import org.jspecify.annotations.NullMarked;
