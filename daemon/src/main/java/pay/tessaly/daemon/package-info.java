/** The process of a node. Its class path is this module and what it depends on, so it holds no load generator or benchmark. */
@NullMarked
package pay.tessaly.daemon;

import org.jspecify.annotations.NullMarked;
